# Declaring each call once, and keeping JSON for control messages

## The problem

Only comments paired some 40 kinds of call with their bodies. A request was `any`, and each caller named the reply's type again. JSON ignores what does not fit, so a wrong type gave zero values instead of an error.
Converting the callers found tests that sent a shard's ID where an inspection was expected, and a view where a `Prepare` was. They had worked because one embeds the other.

A gateway also recognised a failure of the object store by searching the error's text.

## Calls

`Method[Request, Reply]` holds a call's number, lane and encoding, and both ends use the one declaration. Three things stay outside it.

- A read of sealed rows is encoded and decoded in memory that both ends reuse. So are the fan-out's look-ups of keys, and the replies that lend pages of a region.
- Messages that want no reply are sent by state machines, which have no network.
- The planner's calls are data, so that the simulator can answer them. Its driver maps each to its method.

A failure now carries a `Reason` byte beside its code, which `errors.Is` matches on the other node.

## Why not Protocol Buffers

They were the suggested encoding for control messages. They were not built, so this choice rests on reading the messages, and on no timing.

| | `encoding/json` | Protocol Buffers |
|---|---|---|
| An old node meets a new field | Ignores it | Ignores it |
| A field that must not be ignored | Needs the cluster version | Needs the cluster version |
| A Go field is renamed | Changes the message, unless it has a tag. The golden file catches that | Harmless |
| Types | Views, regions and jobs as the planner and the simulator use them | A generated copy of each, and two conversions to keep right |
| Tools | None | A compiler and a plug-in |
| Size and speed | Worse | Better |

What made messages unable to evolve was the handshake's demand for equal versions, and never JSON. The bulky messages already travel as binary differences of views, and none of these calls is on the path of an ordinary read or write.
If a profile of a large cluster's coordinator shows JSON, one method can change its encoding under a new cluster version, without touching its callers.
