"""Shares out workers among a panel's tags, where a worker may have several and can fill only one seat."""

from collections import Counter, deque
from collections.abc import Sequence
from itertools import pairwise, product


def match(
    wanted: Sequence[int],
    pools: Sequence[Sequence[int]],
    stages: Sequence[Sequence[int]],
    floors: Sequence[int] = (),
) -> list[Counter[int]]:
    """For each tag, how many workers it gets from each pool. As many seats are filled as can be.

    Tags and pools are numbered. `wanted` has each tag's seats, and `pools` the tags of each pool's workers.
    Each stage says how many workers each pool may give in all. Those of an earlier stage are used first.
    If there are too few, the tags' `floors` come before any other seat, and then the earlier tags do.
    """
    taken, used = [Counter[int]() for _ in wanted], [0] * len(pools)
    pools_of = [[pool for pool, tags in enumerate(pools) if tag in tags] for tag in range(len(wanted))]

    def find_chain(first: int, sizes: Sequence[int]) -> list[tuple[int, int]]:
        """Tags, each with a pool to take from. All but the first pool are left by the tag before them."""
        came_from: dict[int, tuple[int, int] | None] = {first: None}
        seen: set[int] = set()
        queue = deque([first])
        while queue:
            tag = queue.popleft()
            for pool in (pool for pool in pools_of[tag] if pool not in seen):
                if used[pool] < sizes[pool]:
                    chain = [(tag, pool)]
                    while step := came_from[chain[-1][0]]:
                        chain.append(step)
                    return chain
                seen.add(pool)
                for other in pools[pool]:
                    if taken[other][pool] and other not in came_from:
                        came_from[other] = tag, pool
                        queue.append(other)
        return []

    for goals, sizes in product((floors, wanted), stages):
        for tag, seats in enumerate(goals):
            while (lacking := seats - taken[tag].total()) and (chain := find_chain(tag, sizes)):
                spare = chain[0][1]
                left = [(leaver, pool) for (leaver, _), (_, pool) in pairwise(chain)]
                count = min(lacking, sizes[spare] - used[spare], *(taken[each][pool] for each, pool in left))
                used[spare] += count
                for each, pool in chain:
                    taken[each][pool] += count
                for each, pool in left:
                    taken[each][pool] -= count
    return [+counts for counts in taken]
