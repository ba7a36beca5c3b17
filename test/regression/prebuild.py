"""Builds and installs the cases' clients ahead of time, so that no compiler runs beside a timed cluster.

A case does the same for whatever it finds missing, so a client that is not listed here costs only time.
"""
from concurrent.futures import ThreadPoolExecutor

from programs import GO_MODULES, PROGRAMS, REPO, go_program, java_program
from scenarios import node_sdk
from test_older_sdks import python_with
from test_retries import pymilvus_3_0_2


def go_programs(sdk: str) -> None:
    go_program(sdk, f"clients_{sdk}.go")
    go_program(sdk, "scenario_main.go", f"scenario_{sdk}.go")
    if sdk == "own":
        go_program(sdk, "own_json_array.go")
        go_program(sdk, "conditions_own.go")
        go_program(sdk, "../ownclient")
        go_program(sdk, "clients_own.go", flags=["-race"])
    else:
        go_program(sdk, f"iterate_and_delete_{sdk}.go")
    if sdk == "gosdk":
        go_program(sdk, "load_gosdk.go")


with ThreadPoolExecutor(16) as pool:
    builds = [pool.submit(node_sdk), pool.submit(pymilvus_3_0_2)]
    builds += [pool.submit(python_with, version) for version in ("2.4.0", "2.4.15", "2.5.18", "2.6.2")]
    builds += [pool.submit(go_programs, sdk) for sdk in GO_MODULES]
    builds += [pool.submit(java_program, file.name) for file in PROGRAMS.glob("*.java") if (REPO / ".tools/java/lib").exists()]
for build in builds:
    build.result()
