"""Random faults on a simulated group. `python -m tests.sim.chaos FIRST LAST [--slow]` runs those seeds."""

import sys
import traceback
from random import Random

from tests.sim.group import Group
from tests.sim.hardware import Hardware

FAULTS = 40
HEALING_COMMITS = 100  # for elections, snapshots and changes of seats, one at a time


class Chaos:
    """Any faults at all, except that only a minority of disks is old, empty or damaged at one time."""

    def __init__(self, seed, is_slow=False):
        """With `is_slow`, the nodes are far apart or their disks are slow, even once all has healed."""
        self.random = Random(seed)
        nodes = self.random.choice(["abc", "abc", "abcde"])
        self.resizes = self.random.random() < 0.3
        self.group = Group(nodes, seed, spares="xy" if self.resizes else "", number=seed)
        self.group.period_s = self.random.choice([0.005, 0.02, 0.1])
        self.hardware = Hardware.draw(seed) if is_slow else Hardware()
        self.group.compares = is_slow or seed % 2 == 1
        self.hardware.fit(self.group)
        self.most_bad = 1 if self.resizes else len(nodes) // 2
        self.bad = set()
        self.images = {name: [{}] for name in self.group.replicas}
        faults = [getattr(self, name) for name in dir(self) if name.startswith("fault_")]
        self.faults = self.random.sample(faults, self.random.randint(3, len(faults)))
        self.faults += [self.restart, self.heal, self.copy_disk]

    def run(self):
        group = self.group
        for replica in group.replicas.values():
            replica.after_step = lambda replica=replica: self.note_repair(replica)
        group.start(group.replicas).settle(5 + HEALING_COMMITS * self.hardware.commit_s)
        for _ in range(FAULTS):
            victims = [*group.replicas.values(), *[group.leader] * 2]
            self.random.choice(self.faults)(self.random.choice([victim for victim in victims if victim]))
            gap_s = self.random.choice([0, 0.002, 0.02, 0.2, 0.7]) * self.random.random()
            group.run(gap_s * (1 + 20 * self.hardware.commit_s))
        self.heal(None)
        group.start(group.replicas).settle(15 + HEALING_COMMITS * self.hardware.commit_s)
        return group

    def note_repair(self, replica):
        """A disk is good again once it has synced a log that seats its new identity."""
        if replica.name in self.bad:
            member = replica.member
            if replica.status().voting and member._log.synced >= member._log.membership_index:
                self.bad.discard(replica.name)

    def restart(self, _):
        self.group.start(self.group.replicas)

    def heal(self, _):
        self.group.network.heal()
        for replica in self.group.replicas.values():
            replica.disk.full, replica.sync_s = False, self.hardware.sync_s or 0.001

    def copy_disk(self, replica):
        self.images[replica.name].append(replica.disk.image())

    def spoil(self, replica, action):
        if len(self.bad | {replica.name}) <= self.most_bad:
            self.bad.add(replica.name)
            self.random.choice([replica.kill, replica.lose_power])()
            action()
            self.maybe_start(replica)

    def maybe_start(self, replica):
        if self.random.random() < 0.6:
            replica.clock_rate = self.random.choice([1, 1, 0.7, 1.4])
            replica.start()

    def fault_kill(self, replica):
        replica.kill()
        self.maybe_start(replica)

    def fault_reboot(self, replica):
        replica.lose_power()
        self.maybe_start(replica)

    def fault_power_cut(self, _):
        for replica in self.group.replicas.values():
            self.fault_reboot(replica)

    def fault_old_disk(self, replica):
        self.spoil(replica, lambda: replica.disk.roll_back(self.random.choice(self.images[replica.name])))

    def fault_damage(self, replica):
        def damage():
            if names := [name for name, file in replica.disk.files.items() if file]:
                disk = replica.disk
                self.random.choice([disk.flip_byte, disk.unreadable.add, disk.remove])(
                    self.random.choice(names)
                )

        self.spoil(replica, damage)

    def fault_pause(self, replica):
        if replica.member:
            replica.pause(self.random.choice([0.05, 0.2, 1.5]))

    def fault_pass_lead(self, heir):
        for replica in self.group.replicas.values():
            if replica.member:
                replica.member.pass_lead(heir.name, replica.now)

    def fault_isolate(self, replica):
        self.group.network.partition([replica.name], self.group.replicas)

    def fault_cut_links(self, _):
        names = list(self.group.replicas)
        sides = [self.random.sample(names, self.random.randint(1, 2)) for _ in range(2)]
        self.group.network.partition(*sides, one_way=self.random.random() < 0.5)

    def fault_bad_network(self, _):
        network = self.group.network
        network.delay_s = self.random.choice([0.0005, 0.02, 0.1])
        network.loss, network.stragglers = self.random.choice([0, 0.2]), self.random.choice([0, 0.2])

    def fault_reset(self, replica):
        self.group.network.reset(replica.name, self.random.choice(list(self.group.replicas)))

    def fault_full_disk(self, replica):
        replica.disk.full = True

    def fault_slow_disk(self, replica):
        replica.sync_s = self.random.choice([0.02, 0.5])

    def fault_resize(self, _):
        if self.resizes:
            self.group.set_nodes(self.random.sample(list(self.group.replicas), self.random.randint(3, 5)))


if __name__ == "__main__":
    failed = []
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        try:
            Chaos(seed, is_slow="--slow" in sys.argv).run()
        except Exception:
            failed.append(seed)
            print(f"seed {seed}: {traceback.format_exc(limit=-2)}")
    print(f"failed: {failed}")
    sys.exit(bool(failed))
