"""With `--disks`, each node has a small ext4 disk and a boot id of its own. It needs root and gcc.

The run is in a private mount namespace, so no mount outlives it.
"""

import asyncio
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import uuid
from pathlib import Path

from tallyhouse.node import local

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Node(local._Node):
    def __init__(self, folder, log):
        script = f"""
            mount --bind {folder}.boot /proc/sys/kernel/random/boot_id
            for d in {folder.parent}/?/data; do [ $d = {folder}/data ] || umount -q $d; done
            export LD_PRELOAD={folder.parent}/eio.so EIO_FILE={folder}.eio EIO_DIR={folder}/data
            exec {sys.executable} -P -m tallyhouse serve {folder}"""
        near, self._lifeline = os.pipe()
        with open(near, "rb") as stdin, log.open("ab") as out:
            command = ["unshare", "-m", "sh", "-c", script]
            self.process = subprocess.Popen(command, stdin=stdin, stdout=out, stderr=out, process_group=0)
            fcntl.fcntl(stdin, fcntl.F_SETOWN, -self.process.pid)
            fcntl.fcntl(stdin, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(stdin, fcntl.F_SETFL, os.O_ASYNC)


class DiskCluster(local.LocalCluster):
    def make_disks(self):
        sh(f"gcc -O1 -shared -fPIC -o {self.dir}/eio.so {Path(__file__).with_name('eio.c')} -ldl")
        for f in map(self.folder, self.names):
            sh(f"""
                truncate -s 6G {f}.img; mkfs.ext4 -q -m 0 {f}.img
                mkdir -p {f}/data; mv {f}/data {f}.first; mkdir {f}/data; mount -o loop {f}.img {f}/data
                rmdir {f}/data/lost+found; cp -a {f}.first/. {f}/data; sync -f {f}/data
                head -c3 /dev/zero > {f}.eio; echo {uuid.uuid4()} > {f}.boot""")

    def restart(self, name):
        self.kill(name)
        self._nodes[name] = Node(self.folder(name), self.log(name))

    def disk(self, name):
        data = self.folder(name) / "data"
        assert data.is_mount(), "not this node's own disk"
        return data

    def set_errors(self, names, writes=0, syncs=0, reads=0):
        """The percent of each that fail."""
        for name in names:
            with open(f"{self.folder(name)}.eio", "r+b") as file:
                file.write(bytes([writes, syncs, reads]))

    def remount(self, name):
        f = self.folder(name)
        self.kill(name)
        sh(f"""
            for i in $(seq 200); do umount {f}/data 2>/dev/null && break; sleep 0.05; done
            for i in $(seq 200); do [ -z "$(losetup -j {f}.img)" ] && break; sleep 0.05; done
            mount -o loop {f}.img {f}/data""")

    async def stop_disks(self, names, span, reboot):
        """What has not reached a disk never will. With `reboot` that is a power cut."""
        for name in names if reboot else ():
            self.pause(name)
        for name in names:
            descriptor = os.open(self.disk(name), os.O_RDONLY)
            fcntl.ioctl(descriptor, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)
        await asyncio.sleep(span)
        for name in names:
            await asyncio.to_thread(self.remount, name)
            if reboot:
                Path(f"{self.folder(name)}.boot").write_text(f"{uuid.uuid4()}\n")
                shutil.rmtree(self.config(name).marks, ignore_errors=True)
        for name in names:
            self.restart(name)

    async def fill(self, names, span):
        for name in names:
            await asyncio.to_thread(sh, f"fallocate -l 6G {self.disk(name)}/filler 2>/dev/null || true")
        await asyncio.sleep(span)
        for name in names:
            (self.disk(name) / "filler").unlink(missing_ok=True)

    async def freeze(self, names, span):
        """Each thaw has a session of its own, so that it comes even if the run is killed."""
        scripts = [f"fsfreeze -f {data}; sleep {span}; fsfreeze -u {data}" for data in map(self.disk, names)]
        for thaw in [subprocess.Popen(["sh", "-c", script], start_new_session=True) for script in scripts]:
            await asyncio.to_thread(thaw.wait)
