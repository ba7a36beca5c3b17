"""Nightly imports that follow a night whose run did not finish. Each case asserts what is right."""
import json

import pytest

from conftest import bug, create, ids, row
from test_reruns_and_restores_finds import import_and_mend, printed_skip, restart, total

ROWS = 60_000  # more than one batch


def write_feed(file, keys, last=""):
    file.write_text("".join(json.dumps(row(key, source="feed")) + "\n" for key in keys) + last)


@bug(925)
@pytest.mark.parametrize("bad_row", ["{}\n", ""], ids=["after_a_failed_night", "control"])
def test_job_that_clears_by_filter_imports_all_of_a_feed_that_has_grown(up, tmp_path, bad_row):
    """The second night's feed has 10,000 new listings after its first 2,000."""
    k, file = up(), tmp_path / "rows.jsonl"
    create(client := k.client())
    import_and_mend(k, file, ROWS, bad_row)
    write_feed(file, keys := [*range(2000), *range(ROWS, ROWS + 10_000), *range(2000, ROWS)])
    client.delete("c", filter="id >= 0", timeout=60)
    k.cli("import", "c", file, "--as-of", "now")
    assert total(client) == len(keys), f"the collection has {total(client)} of {len(keys)} rows"


@bug(926)
@pytest.mark.parametrize("failures", [2, 1], ids=["retried_first", "control"])
def test_failed_runs_do_not_affect_a_later_import(up, tmp_path, failures):
    """A job retries a failed import once. Its operator then mends the file, and resumes as the first error said."""
    k, file = up(), tmp_path / "rows.jsonl"
    create(client := k.client())
    stopped = [import_and_mend(k, file, ROWS) for _ in range(failures)]
    k.cli("import", "c", file, *printed_skip(stopped[0]))
    assert printed_skip(stopped[0]) and total(client) == ROWS, "set-up: the import was not resumed to its end"
    client.delete("c", filter="id >= 40000", timeout=60)
    k.cli("import", "c", file, "--as-of", "now")
    assert total(client) == ROWS, f"a new import, after one that had finished, left {total(client)} of {ROWS} rows"


@bug(927)
@pytest.mark.parametrize("bad_row", ["{}\n", ""], ids=["after_a_failed_night", "control"])
def test_job_that_truncates_keeps_a_row_that_was_listed_again(up, tmp_path, bad_row):
    k, file, key = up(), tmp_path / "rows.jsonl", 30_000
    create(client := k.client())
    import_and_mend(k, file, ROWS, bad_row)
    client.delete("c", [key])
    client.insert("c", [relisted := row(key, source="seller")])
    assert ids(client, among=[key]), "set-up: the row was not listed again"
    write_feed(tomorrow := tmp_path / "tomorrow.jsonl", range(key), json.dumps(relisted))
    client.truncate_collection("c", timeout=60)
    done = k.cli("import", "c", tomorrow)
    assert ids(client, among=[key]), f"a listing that was live before the job, and is in its feed, is gone: {done.stdout.splitlines()[-1]}"


@bug(928)
@pytest.mark.parametrize("retried", [True, False], ids=["retried", "control"])
def test_retried_import_of_a_changed_file_undoes_no_takedown(up, tmp_path, retried):
    """The file is made anew, with a change in its first row. The operator does as each error says."""
    k, file = up(), tmp_path / "rows.jsonl"
    create(client := k.client())
    stopped = import_and_mend(k, file, ROWS)
    client.delete("c", [1])
    if retried:
        stopped = import_and_mend(k, file, ROWS)
    assert ids(client, among=[0, 1]) == [0], "set-up: the row is not down"
    file.write_text(file.read_text().replace("feed", "mended", 1))
    changed = k.cli("import", "c", file, *printed_skip(stopped), check=False)
    assert "start again" in changed.stdout, "set-up: the change was not noticed"
    restart(k, "c", file)
    assert ids(client, among=[0, 1]) == [0], "an import that was started again brought back a deleted row"
