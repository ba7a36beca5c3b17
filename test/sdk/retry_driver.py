"""Makes the writes that retry_test.go asks for, one a line, with unmodified pymilvus."""

import asyncio
import logging
import os
import sys
import warnings

from pymilvus import AsyncMilvusClient, Collection, MilvusClient, connections

logging.disable(logging.CRITICAL)
warnings.simplefilter("ignore")
uri, api = "http://" + os.environ["TIDEWATER_GATEWAYS"], sys.argv[1]

if api == "orm":
    connections.connect(uri=uri)
    collections = {}

    def call(verb, name, argument):
        if name not in collections:
            collections[name] = Collection(name)
        getattr(collections[name], verb)(argument)
elif api == "async":
    loop = asyncio.new_event_loop()
    client = AsyncMilvusClient(uri)

    def call(verb, name, argument):
        loop.run_until_complete(getattr(client, verb)(name, **{"filter" if verb == "delete" else "data": argument}))
else:
    client = MilvusClient(uri)

    def call(verb, name, argument):
        getattr(client, verb)(name, **{"filter" if verb == "delete" else "data": argument})

for line in sys.stdin:
    verb, name, argument = line.strip().split(" ", 2)
    try:
        if verb in ("drop", "release"):
            getattr(client, verb + "_collection")(name)
        elif verb == "delete":
            call(verb, name, argument)
        else:
            key = {} if verb == "auto" else {"id": int(argument)}
            call("insert" if verb == "auto" else verb, name, [{**key, "vector": [1.0, 1.0], "tag": int(argument)}])
        print("result: ok", flush=True)
    except Exception as error:
        print("result:", repr(str(error)), flush=True)
