"""A fake folder for the real storage code, with a disk's ways of failing."""

import errno


class Interrupted(BaseException):
    """The process died in the middle of a file operation."""


class FakeFolder:
    def __init__(self, random):
        self.files = {}
        self.full = False
        self.unreadable = set()
        self.operations_left = None  # before the process is interrupted
        self._random = random
        self._synced = {}  # the names that a power cut leaves; contents are shared with `files`

    def names(self):
        return sorted(self.files)

    def read(self, name, offset=0, size=None):
        if name in self.unreadable and name in self.files:
            raise OSError(errno.EIO, "Input/output error")
        return bytes(self._file(name)[offset : None if size is None else offset + size])

    def uncache(self, name):
        self._file(name)

    def write(self, name, offset, parts):
        data = b"".join(parts)
        file = self._file(name) if offset else self.files.setdefault(name, bytearray())
        if self.full or self.operations_left == 0:
            torn = data[: self._random.randrange(len(data))]
            if not self.full and self._random.random() < 0.5:  # the length was stored, and not the contents
                torn = torn.ljust(len(data), b"\0")
            file[offset : offset + len(torn)] = torn
        self._count()
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")
        file[offset : offset + len(data)] = data

    def path_of(self, name):
        return name

    def truncate(self, name, size):
        self._count()
        del self._file(name)[size:]

    def rename(self, name, new_name):
        self._count()
        self.files[new_name] = self.files.pop(name)
        self.unreadable.discard(name)

    def remove(self, name):
        self._count()
        self.files.pop(name, None)

    def sync(self):
        self._count()
        self._synced = dict(self.files)

    def lose_power(self):
        """Each name that was changed since the last sync keeps or loses its change."""
        names = sorted(self.files.keys() | self._synced.keys())
        versions = {name: self._random.choice([self.files, self._synced]).get(name) for name in names}
        self.files = {name: file for name, file in versions.items() if file is not None}
        self._synced = dict(self.files)

    def image(self):
        return {name: bytes(file) for name, file in self.files.items()}

    def roll_back(self, image):
        """An empty image wipes the disk."""
        self.files = {name: bytearray(data) for name, data in image.items()}
        self._synced = dict(self.files)
        self.unreadable.clear()

    def flip_byte(self, name, offset=None):
        file = self.files[name]
        file[self._random.randrange(len(file)) if offset is None else offset] ^= 0x10

    def _file(self, name):
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file", name)
        return self.files[name]

    def _count(self):
        if self.operations_left == 0:
            raise Interrupted
        if self.operations_left:
            self.operations_left -= 1
