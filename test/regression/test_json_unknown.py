"""A comparison with a JSON member that is missing, null or of another type is unknown."""
import pytest

from conftest import bug, create, ids, row

MEMBERS = [{"a": 2}, {"a": 3}, {}, {"a": None}, {"a": "x"}, {"a": [1]}]
PASSING = {
    "a != 2": [1], 'info["a"] != 2': [1], "a not in [2]": [1], "not (a < 3)": [1], "a + 1 != 3": [1], 'not (a like "y%")': [4],
    "not json_contains(a, 7)": [5], "a != 2 or a is null": [1, 2, 3],
}


@bug(775)
@pytest.mark.parametrize("rows", ["growing", "sealed"])
def test_negations_pass_only_members_of_their_type(up, rows):
    create(client := up(gateways=1).client())
    for number, (condition, passing) in enumerate(PASSING.items()):
        keys = [10 * number + i for i in range(len(MEMBERS))]
        client.insert("c", [row(key, info=members, **members) for key, members in zip(keys, MEMBERS)])
        if rows == "sealed":
            client.flush("c")
        expected = [keys[i] for i in passing]
        for _ in range(5):  # A query node indexes an operand that is asked for.
            hits = client.search("c", [row(0)["vector"]], filter=condition, consistency_level="Strong")[0]
            assert sorted(hit["id"] for hit in hits) == expected, f"a search by {condition} found {hits}"
        found = client.query("c", condition, consistency_level="Strong")
        assert [each["id"] for each in found] == expected, f"a query by {condition} found {found}"
        client.delete("c", filter=condition)
        assert ids(client) == [key for key in keys if key not in expected], f"a delete by {condition} left {ids(client)}"
        client.delete("c", ids=keys)
