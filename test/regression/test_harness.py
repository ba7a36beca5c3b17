"""The harness itself, where a fault would fail other cases now and then."""
from concurrent.futures import ThreadPoolExecutor

from conftest import Cluster


def test_each_thread_gets_the_process_that_it_started(tmp_path):
    k = Cluster(tmp_path)
    with ThreadPoolExecutor(6) as pool:
        started = list(pool.map(lambda n: k.spawn(["true", str(n)]), range(600)))
    for process in k.processes:
        process.wait()
    assert [int(process.args[1]) for process in started] == list(range(600)), "a thread was given another's process"
