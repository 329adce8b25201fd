"""What is done to relays. These are part of `Faults`, in the seeds that have any."""

import math
from functools import partial

from tallyhouse import limits
from tests.sim.system.network import RESEND_S, SYN_RETRY_S
from tests.sim.system.seen import Trouble

TAIL_S = 0.3
FULL_BYTES = 1  # what a relay that has filled up may keep
KEPT_BYTES = limits.RELAY_KEPT_BYTES
KINDS = (
    "relay_kill", "relay_pause", "relay_freeze", "relay_starve", "relay_cut", "relay_terminate", "relay_full",
    "relay_move",
)  # fmt: skip


class RelayFaults:
    def _upset(self, relay, harm, seconds, undo=lambda: None, tail_s=TAIL_S, cut=(), is_silence=False):
        self.world.note(f"    {harm} {relay.name} for {seconds:.3f}")
        now = self.clock.now
        self.seen.relay_trouble.append(
            Trouble(relay.name, harm, now, now + seconds + tail_s, now + seconds, cut, is_silence=is_silence)
        )
        self.active += 1

        def end():
            self.active -= 1
            undo()

        self.clock.after(seconds, end)

    def _a_relay(self):
        """One that runs, if there is any."""
        relays = [relay for relay in self.world.relays if relay.server]
        relays = [relay for relay in relays if self.world.target in relay.workers] or relays
        return self.random.sample(relays, min(1, len(relays)))

    def fault_relay_kill(self, _):
        for relay in self._a_relay():
            relay.kill()
            self._upset(relay, "loss", self._duration(), relay.start)

    def fault_relay_pause(self, _):
        self._pause_a_relay(self._duration())

    def fault_relay_freeze(self, _):
        self._pause_a_relay(self._long_duration())

    def _pause_a_relay(self, seconds):
        for relay in self._a_relay():
            relay.process.pause(seconds)
            self._upset(relay, "loss", seconds, is_silence=True)

    def fault_relay_full(self, _):
        """For a while no relay has room, so each turns away the workers whose tasks it holds."""
        seconds = self.random.choice([0.05, 0.2, 0.6])
        for relay in self.world.relays:
            limits.RELAY_KEPT_BYTES = FULL_BYTES
            self._upset(relay, "lag", seconds, partial(setattr, limits, "RELAY_KEPT_BYTES", KEPT_BYTES))

    def fault_relay_starve(self, _):
        """It gets a core only in short turns, and so lags and is never lost."""
        lagging = {trouble.node for trouble in self.seen.relay_troubles(self.clock.now, math.inf)}
        for relay in [relay for relay in self._a_relay() if relay.name not in lagging]:
            self._starve(relay.process.pause, 0.1, seconds := self.random.uniform(0.5, 2.5))
            self._upset(relay, "lag", seconds)

    def fault_relay_cut(self, _):
        """From some of the nodes or all, one way or both."""
        for relay in self._a_relay():
            nodes, ways = self._some(self.world.nodes), self._some([1, -1])
            pairs = [(relay.name, node.name)[::way] for node in nodes for way in ways]
            self.network.block(pairs)
            undo = partial(self.network.unblock, pairs)
            self._upset(
                relay, "loss", self._duration(), undo, RESEND_S + SYN_RETRY_S, tuple(pairs), is_silence=True
            )

    def fault_relay_terminate(self, _):
        for relay in self._a_relay():
            self._upset(relay, "lag", TAIL_S)
            relay.terminate(partial(self.clock.after, self._duration(), relay.start))

    def fault_relay_move(self, node):
        """A gateway sends a whole relay elsewhere, as in rebalancing."""
        if gateway := node.gateway():
            for link in [link for link in sorted(gateway.relays.hellos) if len(gateway.relays.members(link))]:
                gateway.connections.move_relay(link, [], node.time())
