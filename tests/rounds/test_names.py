from tallyhouse.rounds.replicated.names import GENERATION_S, Names


def test_a_retold_name_is_held_once_and_the_others_are_forgotten():
    names = Names()
    names.tell({1: "stays", 2: "goes"}, 0.0)
    names.age(GENERATION_S + 1, float("inf"))
    names.tell({1: "stays"}, GENERATION_S + 2)
    assert (list(names.newer), list(names.older)) == ([1], [2])
    names.age(2 * GENERATION_S + 2, float("inf"))
    assert (names.get(1)[0], names.get(2)[0]) == ("stays", f"{2:016x}")
