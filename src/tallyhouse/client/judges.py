"""The version and needs that a driver has named, on which each of its calls then insists."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from tallyhouse.model.job import UNDECIDED, check_name, version_named
from tallyhouse.model.question import has_judges
from tallyhouse.model.seal import SealRecord
from tallyhouse.values import unwrapped


class Named(NamedTuple):
    """What it has not named follows the job."""

    version: str | None = UNDECIDED
    needs: tuple[str, ...] | None = None

    def after(self, settings: Mapping[str, Any]) -> "Named":
        """Once the driver has itself given the job these settings."""
        version = unwrapped(settings.get("version", self.version)) or UNDECIDED
        needs = map(unwrapped, settings.get("needs", self.needs) or ())
        return Named(str(version), tuple(map(str, needs)) or None)

    def at(self, version: str | None) -> "Named":
        """For one call, which may name a version of its own."""
        if version is None:
            return self
        check_name("version", name := unwrapped(version))
        return Named(version_named(name), self.needs)

    def gave(self, seal: SealRecord) -> bool:
        return has_judges(seal, self.version, self.needs)
