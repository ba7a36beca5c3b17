"""An iterator that begins while a partition is being dropped."""
from conftest import attempt, bug, create, eventually, ids, row


@bug(869)
def test_iterator_that_begins_before_a_drop_has_its_date(up):
    """The drop has hidden its rows, but has neither dated itself nor deleted them."""
    create(client := (k := up(gateways=1)).client())
    client.create_partition("c", "shop")
    client.insert("c", [row(1), row(2), row(4)]), client.insert("c", [row(3, title="dropped")], partition_name="shop")
    for point in "gateway/purge", "gateway/date-drops":
        k.failpoint(["gateway-1"], point, "fail")
    attempt(client.drop_partition, "c", "shop")
    assert eventually(lambda: ids(client) == [1, 2, 4]), "set-up: the drop has not begun"
    pages = client.query_iterator("c", batch_size=1, filter="id >= 0", output_fields=["title"])
    rows = list(pages.next())
    client.upsert("c", [row(3, title="new")])
    while page := pages.next():
        rows += page
    assert [each["id"] for each in rows] == [1, 2, 4], f"these are not the rows that showed as the iterator began: {rows}"


@bug(1200)
def test_iterator_begins_after_a_drop_on_a_slow_store(up):
    """The failpoints stand for a purge that the slow store holds up."""
    create(client := (k := up(gateways=1)).client())
    client.create_partition("c", "shop")
    client.insert("c", [row(1), row(2)]), client.insert("c", [row(3)], partition_name="shop")
    for point in "gateway/purge", "gateway/date-drops":
        k.failpoint(["gateway-1"], point, "fail")
    attempt(client.drop_partition, "c", "shop")
    assert eventually(lambda: ids(client) == [1, 2]), "set-up: the drop has not begun"
    for point in "blob/read", "blob/write":
        k.failpoint(k.nodes, point, "sleep 700ms")
    page = attempt(lambda: client.query_iterator("c", filter="id >= 0", timeout=60).next())
    assert page and [each["id"] for each in page] == [1, 2], f"the iterator's first page is {page}"
