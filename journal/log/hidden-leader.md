# A leader that no gateway can reach

Raft replaces a leader that its followers cannot hear. One that is cut off from the gateways alone looks well to
them, so in `hidden-from-gateways` writes and strong queries stopped for as long as the cut lasted. We had listed that
as not promised, but promise 9 says "cut off", and a wrong firewall rule does just this.

The options were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Forward through a follower | Mends a single bad link too. But requests, replies and feeds all need a second route, and the gateway a way to find that the first has healed |
| Step down when no gateway has spoken for a while | A cluster with no gateways would elect for ever. It also misses a cut in one direction |
| Step down when any gateway complains | One overloaded gateway could unseat leaders that serve all the others, and two with different bad links would pass the lead back and forth |
| Step down when one complains *and* none is being served | Chosen: there is then nothing to lose |

A gateway that has lost its leader already asks every replica. It now marks the request if that replica has just
answered it, so a gateway that is simply deaf moves nobody, and if the leader has been silent through a dozen such rounds.
The follower sets a bit on the Raft messages that it sends
anyway. The leader hands over to that follower if for 700 ms no gateway has acknowledged more of the feed, or all of it.
No message is added, and safety does not depend on any of it.

On real processes, at a load average near 60, strong queries, inserts and deletes resumed in 0.8 s (one run), and the
scenario is now held to promise 9's times. The simulator has the same fault, in either direction or both. In 1,500
seeds its slowest strong query with any one fault took 0.98 s, and its slowest insert 0.87 s.

**The first version unseated healthy leaders.** It complained after a single round. No scenario minded, but a lone gateway
that was offered several times what it could serve stalled for 700 ms again and again, and on waking heard the followers
first. Four shards changed leader 30 times in 40 s. Counting rounds, which a starved gateway gets through slowly, brought that
to once. Nearly every query failed in those runs, as in a third with no handing over at all.

One gateway with a bad link to a leader still stalled. It says that it is not ready, and clients can use another.
Both cases now try a [detour](../cluster/tails.md#one-path-at-a-time) first.
