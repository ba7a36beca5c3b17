"""What an independent test of the clients found with an iterator's filter, and with a trial import."""
import json
import subprocess

import pytest

from conftest import bug, create, ids
from programs import java_program
from test_keys_and_partitions_finds import along_a_line
from test_nightly_imports_finds import ROWS, write_feed

EITHER = 'id in ["b", "d", "e"] or id in ["a", "c"]'


@bug(985)
@pytest.mark.parametrize("condition, last", [(EITHER, 5), (EITHER, 4), (f"({EITHER})", 4)], ids=["distinct_scores", "equal_scores", "control"])
def test_javas_older_search_iterator_with_an_or_in_its_filter(up, condition, last):
    along_a_line(k := up(gateways=1), places := {"a": 1, "b": 2, "c": 3, "d": 4, "e": last})
    argv = [*java_program("older_search_iterator.java"), k.urls[0], condition]
    found, error = json.loads(subprocess.run(argv, stdout=subprocess.PIPE, timeout=60, check=True).stdout)
    refused = condition == EITHER and "parentheses" in str(error) and len(set(found)) == len(found)
    assert found == list(places) or refused, f"of {list(places)}, the iterator gave {found}, and the error {error}"


@bug(986)
@pytest.mark.parametrize("sampled", [True, False], ids=["after_a_sample", "control"])
def test_import_of_a_files_first_rows_does_not_end_its_unfinished_run(up, tmp_path, sampled):
    """An import fails. Its operator tries the head of the file by itself, and the job then runs again with the very same file."""
    k, file, key = up(), tmp_path / "rows.jsonl", 5000
    create(client := k.client())
    write_feed(file, range(ROWS), "{}\n")
    assert k.cli("import", "c", file, check=False).returncode and ids(client, among=[key]), "set-up: the import did not stop after that row"
    client.delete("c", [key])
    if sampled:
        write_feed(head := tmp_path / "head.jsonl", range(2000))
        k.cli("import", "c", head)
    k.cli("import", "c", file, check=False)
    assert not ids(client, among=[key]), "an unfinished import was run again, and brought back a row that was taken down since it began"
