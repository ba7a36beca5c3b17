package mutants

// bug is one mistake, the promise that it breaks, and who must notice.
type bug struct {
	promise int
	name    string
	checker string // a scenario of the fault suite, or one of the simulator's below
	edits   []edit
}

// edit replaces text that occurs exactly once in a file under internal/.
type edit struct{ file, right, wrong string }

const (
	simulator = "simulator"
	drops     = "simulated drops"
	bans      = "simulated bans"
	edits     = "simulated edits"
	offers    = "simulated offers"
	feed      = "the simulated change feed"
	versions  = "simulated versioned deletes"
	stateless = "simulated stateless gateways"
	stalls    = "simulated stalls"
	wakings   = "simulated wakings"
	handBacks = "simulated hand-backs"
	thefts    = "simulated stolen time"
	searches  = "simulated searches"
	stories   = "stories" // the simulator's, for what its seeds seldom reach
	tickets   = "the story of tickets"
	window    = "the simulated window"
	layer     = "the simulated layer of operations"
	// otherRule stands for a rule that has no number. Any failure catches its bugs.
	otherRule = 0
)

func in(file, right, wrong string) []edit { return []edit{{file, right, wrong}} }

// The mistakes that more than one bug makes.
var (
	earlyAck     = in("storage/raftlog/write.go", "d.held[n].write <= d.synced", "true")
	loseEvicted  = in("role/indexer/compact.go", "Block: evicted}", "}; _ = evicted")
	noQuorum     = in("role/stream/shard/leader.go", "probes := l.takeProbes()", "probes := l.takeProbes(); l.grant(probes)")
	oldBarrier   = in("cluster/shardclient/snapshot.go", "if h.began > arrived", "if h.began > arrived-20*time.Millisecond")
	noToken      = in("cluster/shardclient/snapshot.go", "h.time < want.Token", "false")
	noLeaseWait  = in("role/stream/shard/lease.go", "t.time > safe &&", "t.time > safe && false &&")
	noProof      = in("cluster/shardclient/snapshot.go", "arrived < h.unrevoked+notice(h.waived)", "true")
	oneVoucher   = in("cluster/shardclient/vouch.go", "2*agreed > first.electorate.Voters", "agreed > 0")
	trustDisk    = in("storage/raftlog/open.go", "r.restart()\n\treturn nil", "r.restart(); r.recovery.inquiry = nil; r.startRaft(); return nil")
	showReplaced = in("cluster/readreplica/finish.go", "sealed && fate.Changed", "sealed && false")
	reviveByEdit = in("role/stream/shard/edit.go", "range change.Deletes {", "range change.Deletes[:0] {")
	loseEdit     = in("role/stream/shard/edit.go", "range change.Rows.Keys {", "range change.Rows.Keys[:0] {")
	overlap      = edit{"cluster/readreplica/finish.go", "result, err := shard.Read(mask.frontier,", "floor, _ := shard.Bounds(); result, err := shard.Read(floor,"}
)

var bugs = []bug{
	{1, "acknowledge while the sync runs", "lost-majority", earlyAck},
	{1, "compaction loses the rows it evicts", "handoff-races", loseEvicted},
	{1, "acknowledge while the sync runs", simulator, earlyAck},
	{1, "never sync", simulator, in("storage/raftlog/wal.go", "err = file.Sync()", "err = nil")},
	{1, "trim unsealed writes", simulator, in("role/stream/shard/trim.go", "r.marks[n].time < needed", "needed > 0")},
	{1, "compaction loses the rows it evicts", simulator, loseEvicted},

	{2, "join a barrier that began 20 ms ago", "handoff-races", oldBarrier},
	{2, "compaction keeps dead rows", "handoff-races", in("storage/segment/track.go", "!t.dead[n+i]", "true")},
	{2, "answer without a quorum", "stranded-leader", noQuorum},
	{2, "locate keys by an earlier view", "handoff-races", in("cluster/serving/keydir/directory.go", "return e.stamp == stamp })", "return true })")},
	{2, "serve REST at Eventually", "stranded-gateway",
		in("api/milvus/rest_entities.go", "return commonpb.ConsistencyLevel(level), nil", "_ = level; return commonpb.ConsistencyLevel_Eventually, nil")},
	{2, "join a barrier that began 20 ms ago", simulator, oldBarrier},
	{2, "answer without a quorum", stories, noQuorum},
	{2, "take a barrier's time from a grant that preceded it", simulator, in("cluster/shardclient/barrier.go", "g.Probe < b.began", "g.Probe < m.began")},

	{3, "ignore a bound under the default", "tight-bounds",
		in("api/milvus/options.go", "o.bound = time.Duration(ms) * time.Millisecond", "o.bound = max(o.bound, time.Duration(ms)*time.Millisecond)")},
	{3, "ignore the session token", "handoff-races", noToken},
	{3, "trust a token that tracks no reads", "stranded-gateway", in("api/milvus/options.go", "o.tracksReads && guarantee != 0", "guarantee != 0")},
	{3, "ignore the bound", simulator,
		in("cluster/shardclient/snapshot.go", "s.staleAt = h.began + min(want.Bound, never-max(h.began, 0))", "want.Bound = max(want.Bound, time.Second)")},
	{3, "ignore the session token", simulator, noToken},

	{4, "overlap the two sides without the guard", "handoff-races", []edit{overlap, {"data/read/collector.go", "case listed.has(", "case false && listed.has("}}},
	{4, "overlap the two sides behind the guard", "handoff-races", []edit{overlap}},
	{4, "keep a row that a delta replaces", simulator, in("storage/segment/track.go", "r.key == c.Key", "r.key == c.Key && r.row%8 != 7")},

	{5, "acknowledge an insert once proposed", "stranded-leader", in("role/stream/shard/leader.go", "l.stamped, l.proposals = e.time,",
		"for _, w := range p.waiters { if !w.takedown { l.tell(w.gateway, w.outcome) } }; l.stamped, l.proposals = e.time,")},
	{5, "never say that a write was refused", "lost-majority", in("cluster/shardclient/write.go", "return p.doubts > 0", "return p.doubts >= 0")},
	{5, "call a doubtful write refused", simulator,
		in("cluster/shardclient/write.go", "outcome.Verdict > protocol.InDoubt", "outcome.Verdict >= protocol.InDoubt")},

	{6, "acknowledge a delete at once", "delete-lag", noLeaseWait},
	{6, "answer after the lease has ended", "stranded-gateway",
		in("cluster/shardclient/snapshot.go", "(leased || want.Bound > DefaultBound)", "true")},
	{6, "show rows deleted after the snapshot", "delete-lag", in("cluster/readreplica/finish.go", "return fate.Takedown != 0 ||", "return")},
	{6, "a region misses the deletes during its compaction", "delete-lag",
		in("role/query/sealed/advance.go", "changed.Time > r.at.through", "r.listed && changed.Time > r.at.through")},
	{6, "a deletion vector forgets the one before, and is not compared with the owners", "query-images", []edit{
		{"storage/segment/join.go", "copy(s.dead, old.Dead())", ""},
		{"role/coordinator/planner/checkpoint.go", "got == want", "got.ID == want.ID"},
	}},
	{6, "a restart believes that an image's rows are live", "query-images", []edit{
		{"role/query/sealed/restore.go", "if w.skip[position] {", "if false {"},
		{"role/query/sealed/restore.go", "return r.checked(w.stored)", "return r, nil"},
	}},
	{6, "a restored region misses the deletes since its checkpoint", "query-images",
		in("role/query/sealed/advance.go", "changed.Time > r.at.through", "p.row() >= r.originals.reopenedRows() && changed.Time > r.at.through")},
	{6, "a filter that names no key spares a row", "time-tick-stall",
		in("api/ops/delete_filter.go", "d.deleteKeys(ctx, live, at)", "d.deleteKeys(ctx, live[map[bool]int{false: min(1, len(live))}[whole]:], at)")},
	{6, "acknowledge a delete at once", simulator, noLeaseWait},
	{6, "a new leader does not wait", simulator, in("role/stream/shard/leader.go", ", leased: now.Elapsed + leaseWait", "")},
	{6, "lease before the log has the gateway", simulator, in("role/stream/shard/lease.go", "g.standing == registered &&", "")},
	{6, "leave a gateway out of the log", simulator,
		in("role/stream/shard/leader.go", "e.joined, p.joined = append(e.joined, g.id), append(p.joined, g)", "p.joined = append(p.joined, g)")},
	{6, "use a lease before its replication stream", simulator, in("cluster/shardclient/link.go", "l.offer.Leased && l.have() >= l.offer.Newest", "l.offer.Leased")},
	{6, "count a lease from its arrival", simulator, in("cluster/shardclient/link.go", "l.offer = l.grant", "l.offer = l.grant; l.offer.Probe = now")},
	{6, "use a lease that is vouched for, and over", simulator, in("cluster/shardclient/snapshot.go", "leased := now < h.leased &&", "leased :=")},
	{6, "use a lease with no proof that it stands", simulator, noProof},
	{6, "use a lease with no proof that it stands", "stranded-gateway", noProof},
	{6, "give no short notice", stalls, in("role/stream/shard/revoke.go", "now.Elapsed + shortNoticeWait", "now.Elapsed")},
	{6, "give the short notice without a waiver", stalls, in("role/stream/shard/revoke.go", "max(g.have, g.waived)", "hlc.Max")},
	{6, "keep the long notice despite a waiver", stalls, in("cluster/shardclient/barrier.go", "waived: m.waives(), ", "")},
	{6, "let a short notice outlast the next lease", stalls, in("role/stream/shard/lease.go", "g.shortNoticeEnds = 0", "")},
	{6, "give no notice", simulator, in("role/stream/shard/revoke.go", "now.Elapsed+noticeWait", "now.Elapsed")},
	{6, "give notice before the revocation commits", simulator, in("role/stream/shard/leader.go", "g.revocable = false", "g.revocable = false; l.giveNotice(now, g)")},
	{6, "vouch despite an applied revocation", simulator, in("role/stream/shard/revoke.go", "x.time > ask.Since", "false")},
	{6, "vouch despite an uncommitted revocation", simulator, in("role/stream/shard/revoke.go", "e.time > ask.Since", "false")},
	{6, "believe one voucher", simulator, oneVoucher},
	{6, "believe one voucher", "ignorant-witnesses", oneVoucher},
	{6, "use a lease with no proof that it stands", "interrupted-revocations", noProof},
	{6, "acknowledge a delete at once", "stuttering-gateways", noLeaseWait},
	{otherRule, "keep to a relay that has stopped", "lost-relays", in("net/transport/strand.go", "} else if via != s.via {", "} else if s.via == \"\" {")},
	{6, "count a voucher from its arrival", simulator, in("cluster/shardclient/vouch.go", "voucher{from, v.Asked,", "voucher{from, now,")},
	{6, "ask about revocations after the replication stream", simulator, in("cluster/shardclient/vouch.go", "Since: l.since", "Since: l.have()")},
	{6, "confirm a change of definition once it commits", drops, in("role/stream/shard/leader.go", "var held []waiter", "endFences(p.fences, true); p.fences = nil; var held []waiter")},
	{6, "leave the epoch out of the replication stream", drops, in("role/stream/shard/replication.go", ", Epoch: l.epoch", "")},
	{6, "answer after hearing of a drop", drops, in("cluster/shardclient/machine.go", "m.close(ErrDropped)", "")},
	{1, "take writes after a drop", drops, in("role/stream/shard/admit.go", "if l.dropping() {", "if false {")},
	{otherRule, "stay loyal to a leader that a candidate has unseated", wakings, in("storage/raftlog/replica.go", "r.heedCandidate(e.raft)", "")},
	{otherRule, "hand a lead back to a leader whose link is slow", handBacks, in("role/stream/shard/spread.go", " && c.transit.excess() < delayedTransit", "")},
	{otherRule, "give a lead back to a host that steals time", thefts, in("role/stream/shard/spread.go", " && !l.suffersMoreTheft(c)", "")},
	{6, "date a query before it arrived", searches, in("cluster/shardclient/snapshot.go", "arrived -= want.Waited", "arrived -= 3 * want.Waited")},
	{9, "ask nobody to vouch", simulator, in("cluster/shardclient/barrier.go", "m.doubted = now", "m.doubted = 0")},
	{9, "revoke when no gateway is ahead", simulator, in("role/stream/shard/revoke.go", "reached > t.overdue", "reached >= 0")},

	{7, "report the wall clock as the snapshot", "handoff-races",
		in("cluster/reader/snapshot.go", "return max(s.Time, v.Frontier)", "return hlc.At(time.Now())")},
	{7, "show a sealed row that was replaced", simulator, showReplaced},
	{7, "lose a backup's reply", simulator, in("cluster/fanout/machine.go", "append(parent.replies, f.replies...)", "append(parent.replies, f.replies[1:]...)")},
	{7, "merge past the end of a part that was cut short", simulator, in("data/read/collector.go", "if cutShort &&", "if false && cutShort &&")},
	{7, "count growing rows that were deleted after the snapshot", simulator, in("cluster/readreplica/finish.go", "if q.Through != nil {", "if false {")},
	{7, "show a sealed row that was replaced", "handoff-races", showReplaced},
	{7, "skip a gap in the replication stream", simulator, in("cluster/shardclient/link.go", "piece.After > have", "piece.After > have && piece.After == piece.Floor")},

	{8, "tag a whole call by its first row", "handoff-races", in("cluster/reader/route.go", "Assign(rows.Row(i).Vector,", "Assign(rows.Row(0).Vector,")},
	{8, "trust the tag of a rewritten region", "handoff-races", in("cluster/readreplica/views.go", "if found ||", "if found || true ||")},

	{9, "hold elections after 2 s", "time-tick-stall", in("storage/raftlog/election.go", "electionTimeout = 500 *", "electionTimeout = 2000 *")},
	{9, "hedge a search after 2 s", "one-of-each", in("cluster/fanout/call.go", "transport.Fast, 20 *", "transport.Fast, 2000 *")},
	{9, "wait 2 s for a silent leader", simulator, in("cluster/shardclient/link.go", "patience = 200 *", "patience = 2000 *")},

	{10, "trust an old disk", "old-disk-majority", trustDisk},
	{10, "found a shard again on an empty disk", "old-disk-majority",
		in("storage/raftlog/open.go", "recorded, err = r.cfg.Store.Get(ctx, name)", "first, err = true, nil")},
	{10, "ignore a frame's checksum", simulator,
		in("storage/raftlog/frame.go", "== codec.Checksum(body)", "== codec.Checksum(body) || true")},
	{10, "trust an old disk", simulator, trustDisk},

	{11, "ignore the Go SDK's retry header", "every-workload", in("api/milvus/sdkretry/age.go", "if call.Retries > 0 {", "if false {")},
	{11, "take every pymilvus call for a new one", "every-workload", in("api/milvus/sdkretry/age.go", "	case Python:", "	case sdks:")},
	{11, "ignore how long a request was delayed", "every-workload", in("api/milvus/sdkretry/age.go", "cmp.Or(millis(sendTime), retryIDMade(ctx))", "cmp.Or(0, retryIDMade(ctx))")},
	{11, "apply no delete made during a restore", "every-workload", in("api/backup/restore.go", "return deletes.add(ctx, r.key)", "return nil")},
	{2, "delete by filter whatever has changed", "every-workload", in("role/stream/shard/condition.go", "if !state.changed {", "if true {")},
	{7, "take a new snapshot for each page", "every-workload", in("cluster/serving/iterator.go", "if q.pinned == 0 {", "if true {")},
	{6, "hide no later delete from an iterator", "every-workload", in("cluster/serving/pins.go", "if len(c.Deletes) == 0 {", "if true {")},

	{2, "reuse a ticket for queries that arrive after it was asked for", "stateless-handoff-races", []edit{
		{"cluster/replicaclient/snapshot.go", "reply, err := c.Finish(context.Background(), &readreplica.Request{Freshness: want}, nil)",
			"key := [2]any{c, want}; if s, ok := recent.Load(key); ok { return s.(shardclient.Snapshot), nil }; " +
				"reply, err := c.Finish(context.Background(), &readreplica.Request{Freshness: want}, nil); " +
				"if err == nil { recent.Store(key, reply.At); time.AfterFunc(50*time.Millisecond, func() { recent.Delete(key) }) }"},
		{"cluster/replicaclient/client.go", "// Client is what", "var recent sync.Map\n// Client is what"},
	}},
	{5, "refuse a write while an earlier copy is in doubt", stateless, in("cluster/shardclient/forward.go", "f.doubts == 0 ||", "true ||")},
	{otherRule, "let each replica name its copy of a write", stateless, in("cluster/shardclient/forward.go", "cmp.Or(w.Retry.Name, name)", "cmp.Or(w.Retry.Name)")},
	{11, "let a delete overtake a waiting insert of its key", window, in("role/stream/shard/queue.go", "s.expedited || taken", "taken")},
	{11, "leave a write's time on the way out of its age", stories, in("cluster/shardclient/forward.go", "min(f.Started, now)", "now")},
	{11, "leave a gateway's suspension out of a write's age", stories, in("cluster/shardclient/forward.go", "missed > 0", "missed > 0 && false")},
	{otherRule, "redeem another replica's ticket", tickets, in("cluster/shardclient/ticket.go", " || h.issuer != t.Issuer", "")},
	{otherRule, "ignore a ticket's lifetime", tickets, in("cluster/shardclient/ticket.go", "if t.Life != 0 {", "if false {")},
	{otherRule, "tell no log of a change of index", "catalog-changes", in("api/milvus/collection.go", "c.Epoch++", "")},

	{11, "publish while a shard's records are being uploaded", offers,
		in("role/coordinator/planner/offers.go", "(c.uploading || !c.written())", "c.uploading")},
	{otherRule, "drop changes that the feed has yet to serve", feed, in("role/coordinator/planner/archive.go", "r.Through > a.view.Floor || ", "")},
	{otherRule, "serve changes above the floor", feed, in("storage/archive/archive.go", "min(run.Through, r.View.Floor)", "run.Through")},
	{15, "ignore the bans that are not committed yet", bans, in("role/stream/shard/bancheck.go", "if l.proposals[i].bans != nil {", "if false {")},
	{15, "take rows before the sealed bans are loaded", bans, in("role/stream/shard/bancheck.go", "if l.bans.incomplete &&", "if false &&")},
	{15, "start from a snapshot without its bans", bans, in("role/stream/shard/state.go", "mark.time != lastBan.time", "mark.time != lastBan.time && false")},
	{15, "let a lift lift every ban of its key", bans, in("storage/ban/set.go", "s.flagsOf(r.Key, r.ID)&lifted != 0", "s.more[r.Key] != nil")},
	{15, "store no bans at a seal", "bans", in("role/stream/calls.go", "r.recordBans(ctx, changes)", "r.recordBans(ctx, nil)")},
	{15, "store no bans at a drop", "bans", in("role/stream/fence.go", "r.recordBans(ctx, changes)", "r.recordBans(ctx, nil)")},
	{15, "inherit no bans from a namesake", "bans", in("role/stream/bans.go", "r.bans.inherited = !empty", "_ = empty")},

	{16, "an edit ignores a later delete", edits, reviveByEdit},
	{16, "an edit ignores a later delete", "edits", reviveByEdit},
	{16, "an edit patches the row that was read, not the newest", edits, loseEdit},
	{16, "an edit patches the row that was read, not the newest", "edits", loseEdit},
	{16, "an edit trusts a snapshot that is trimmed", edits, in("role/stream/shard/edit.go", "if !ok {", "if !ok && false {")},
	{16, "replicas apply a staged edit as it was sent", edits, in("role/stream/shard/staging.go", "amendment.applyTo(w)", "w")},
	{16, "a conditional insert ignores old deletes", edits, in("role/stream/shard/edit.go", "remembered || recorded", "remembered && recorded")},
	{16, "a delete of a deleted key lowers its version", versions, in("role/stream/shard/versions.go", "max(v.Value, last)", "min(v.Value, last)")},
	{16, "an edit wins a tie with a versioned delete", versions, in("data/schema/versions.go", "attr).Int > Attr(", "attr).Int >= Attr(")},

	{6, "forward no takedown to a successor", "aliases", in("role/gateway/forward.go", "target.ID == def.Naming.Successor || ", "")},

	{otherRule, "a revocation does not wait out the leases", layer, in("api/ops/users.go", "accessLease+leaseDrift)", "accessLease/2)")},
	{otherRule, "date a lease from the store's answer", layer, in("api/ops/shared_read.go", "s.succeeded.Store(&a.began)", "s.succeeded.Store(new(time.Now()))")},
	{otherRule, "each gateway allows a whole quota", layer, in("cluster/admission/quota.go", "others > 0 &&", "others < 0 &&")},
	{otherRule, "a takedown's read meets a quota", layer, in("api/ops/charge.go", " || c.Op.Kind != kindOf[unit]", "")},
	{otherRule, "ignore a range's far end", "time-tick-stall", in("api/milvus/bounds.go", "if !o.radius.set {", "if true {")},
	{otherRule, "forget retry IDs at an election", simulator, in("role/stream/shard/leader.go", "l.proposedEpoch, l.elected =", "r.ids = idTable{}; l.proposedEpoch, l.elected =")},
	{otherRule, "answer without a quorum", simulator, noQuorum},
	{otherRule, "stamp by the wall clock alone", simulator, in("role/stream/shard/admit.go", "e.time.Next(wall)", "hlc.At(wall)+hlc.Timestamp(len(p.waiters))")},
}
