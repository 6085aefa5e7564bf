package main

import "harborline/load/check"

// bug is a fault to plant, and the check that must catch it.
type bug struct {
	name   string
	caught check.ID
	edits  []edit
}

// edit replaces text that occurs exactly once in a file of the product.
type edit struct{ file, old, new string }

const (
	gate      = "internal/sync/gate/decide.go"
	cuts      = "internal/authority/cuts.go"
	blobs     = "internal/content/seal/blob.go"
	vault     = "internal/content/vault/"
	replicate = "internal/sync/replicate/"
	history   = "internal/sync/history/"
	freshness = "internal/sync/freshness/"
)

// needsWorkload names a file in workloads for the bugs that the short run may not show. They take a
// long partition, or more saves of typing than a busy machine makes in a few seconds.
var needsWorkload = map[string]string{
	"no-saving-without-a-lease":    "long-split.json",
	"any-host-is-a-majority":       "long-split.json",
	"a-lone-host-is-current":       "long-split.json",
	"old-answers-unmarked":         "long-split.json",
	"thinning-takes-the-last-save": "history.json",
}

var bugs = []bug{
	{"late-grants-escape-the-cut", check.SameAnswers, []edit{
		{cuts, "doomed := x.via != nil && !x.via.live()", "doomed := false"},
	}},
	{"gate-ignores-groups", check.PermittedSends, []edit{
		{gate, " && g.DeviceLevel(device, scope) >= authority.Hold", ""},
	}},
	{"fetch-skips-the-gate", check.HashGrantsNothing, []edit{
		{replicate + "fetch.go", "view.ForeseeAnswer(l.peer, sc.ID) != gate.Send", "view.ForeseeAnswer(l.peer, c.space.id.Root()) != gate.Send"},
		{gate, "return v.item(to, m.Item, false)", "return Send"},
	}},
	{"pieces-skip-the-gate", check.PermittedSends, []edit{
		{gate, "return v.item(to, m.Item, true)", "return Send"},
		{replicate + "stream.go", "c.wayOf(headOf(p), from, true) != byPush", "c == from"},
		// So that writes go in pieces on one machine too.
		{replicate + "stream.go", " && !ss.space.n.uplink.Swift()", ""},
		{replicate + "stream.go", "c.link.writer.path.Near() || ", ""},
		{"internal/sync/carry/limits.go", "leastPiece = 6 << 10", "leastPiece = 2"},
	}},
	{"queue-outlives-the-cut", check.NothingAfterRevocation, []edit{
		{gate, "case !v.Successor && !Holds(v.Graph, to, scope):", "case v.Graph == nil || !v.Graph.EverHeld(to, scope):"},
	}},
	{"restart-forgets-cuts", check.NothingAfterRevocation, []edit{
		{replicate + "recordcopies.go", "list = append(list, e.record)", "if e.record.IsCut() {\nbreak\n}\nlist = append(list, e.record)"},
	}},
	{"cited-heads-ignored", check.NoNewEnemy, []edit{
		{replicate + "intake.go", "if s.lacksAny(it.Heads) {", "if false {"},
		{replicate + "accept.go", "return len(s.absent(slices.Clone(it.Heads))) == 0 &&", "return len(s.absent(slices.Clone(it.Heads))) > 0 ||"},
		{gate, " || !v.holdsAll(it.Heads)", ""},
	}},
	{"old-key-after-a-cut", check.NoNewEnemy, []edit{
		{"internal/authority/clean.go", "if c.at < past.prefix() {", "if true {"},
	}},
	{"blobs-not-checked", check.NoSideDoor, []edit{
		{replicate + "blobs.go", "return m.Item.CheckPayload(m.Payload)", "return nil"},
	}},
	{"orphans-kept", check.NoSideDoor, []edit{
		{replicate + "intake.go", "\tmissing, err := s.Lacking(it)\n", "it.Parents = slices.DeleteFunc(it.Parents, func(id item.ID) bool { return s.Items[id] == nil })\nmissing, err := s.Lacking(it)\n"},
	}},
	{"receipt-before-fsync", check.SavedMeansTwo, []edit{
		{replicate + "receipts.go", "case owed.ref <= n.disk.durable:", "case true:"},
	}},
	{"store-skips-fsync", check.SavedMeansTwo, []edit{
		{"internal/sync/store/write.go", "err := seg.file.Sync(); err != nil", "err := error(nil); err != nil"},
	}},
	{"cut-erases-everywhere", check.NothingLost, []edit{
		{history + "support.go", "switch retired := sc.RetireSigners(suspect); {", "if sc.ID == s.id.Public() {\nsc.Erase()\n}\nswitch retired := sc.RetireSigners(suspect); {"},
	}},
	{"removed-peer-keeps-all", check.ExactHoldings, []edit{
		{replicate + "handover.go", "if sc.Exporting == 0 && ", "if false && "},
	}},
	{"erased-bytes-stay-on-disk", check.ExactHoldings, []edit{
		{replicate + "disk.go", "cfg.Store.Erase(refs)", "cfg.Store.Erase(refs[:0])"},
	}},
	{"erasing-takes-shared-blobs", check.NothingLost, []edit{
		{vault + "erase.go", "func(o item.Origin) bool { return !x.used[o] }))", "func(item.Origin) bool { return true }))"},
		{vault + "salvage.go", "if len(peril.Versions) == 0 {", "if true {"},
	}},
	{"thinning-takes-the-last-save", check.NothingLost, []edit{
		{vault + "thin.go", " || !typedOn[i] || spells[i] == r.Version:", " || typedOn == nil:"},
	}},
	{"erased-versions-stay-on-disk", check.ExactHoldings, []edit{
		{history + "erasure.go", "job.Refs = append(job.Refs, e.Refs()...)", "_ = e"},
	}},
	{"cascade-stops-short", check.FullCascade, []edit{
		{cuts, "if g.spares(c, child) {\n\t\t\t\tstate = dead", "if true {\nstate = dead"},
	}},
	{"record-signatures-unchecked", check.FullCascade, []edit{
		{"internal/authority/parse.go", "r.has(fieldSigner) && !identity.Verify(", "false && !identity.Verify("},
	}},
	{"devices-need-a-host", check.NoCentre, []edit{
		{replicate + "route.go", "!s.n.cfg.HostsOnly && ", "false && "},
	}},
	{"no-saving-without-a-lease", check.NoCentre, []edit{
		{freshness + "copy.go", "add(protocol.Saving, ready || c.settled)", "add(protocol.Saving, ready)"},
	}},
	{"lease-never-ends", check.BoundedExposure, []edit{
		{freshness + "lease.go", "now.Before(l.end(l.began))", "!l.began.IsZero()"},
	}},
	{"any-host-is-a-majority", check.BoundedExposure, []edit{
		{freshness + "voters.go", "return 2*in > size || size == 0", "return in > 0 || size == 0"},
	}},
	{"a-lone-host-is-current", check.HonestAnswers, []edit{
		{freshness + "voters.go", "return v.Majority(some) || 2*in == size", "return in > 0 || v.Majority(some) || 2*in == size"},
	}},
	{"old-answers-unmarked", check.HonestAnswers, []edit{
		{"internal/app/lookup/awaitsync/freshness.go", "Current: report.State.UpToDate(),", "Current: true,"},
	}},
	{"heads-to-strangers", check.NoMetadata, []edit{
		{replicate + "recordflow.go", "if c.membership != authority.Stranger {\n\t\tg :=", "if c.membership == authority.Stranger && c.space != nil && c.space.graph != nil {\nm.Heads = c.space.graph.Heads()\n}\nif c.membership != authority.Stranger {\ng :="},
		{gate, "return len(ids) == 0", "return true"},
	}},
	{"blobs-in-the-clear", check.NoMetadata, []edit{
		{blobs, "return blobCipher(k).Seal(dst[:start], nonce[:], dst[start:], nil)", "_ = nonce\nreturn append(dst, k[:tagSize]...)"},
		{blobs, "out, err := blobCipher(key).Open(dst, nonce[:], blob, nil)", "_ = nonce\nout, err := append(dst, blob...), error(nil)"},
	}},
	{"any-member-writes", check.EntitledAuthors, []edit{
		{replicate + "intake.go", "entitled := s.entitled(it);", "entitled := true;"},
	}},
	{"envelopes-to-everyone", check.KeysToReaders, []edit{
		{replicate + "push.go", " && (c.host || c.link.peer == it.To)", ""},
		{gate, "it.Kind == item.Envelope && !v.envelope(", "false && it.Kind == item.Envelope && !v.envelope("},
	}},
	{"removed-peer-hears-on", check.RemovalEndsNews, []edit{
		{replicate + "recordflow.go", "c.membership == authority.Member || s.graph.Covers(f.removal, r.ID())", "true"},
		{gate, "return !v.Graph.Covers(removal, id)", "return len(removal) == 0"},
	}},
	{"backdated-edits-count", check.NoBackdating, []edit{
		{history + "support.go", "Speaks() bool {\n", "Speaks() bool {\nif e.Kind == item.Version {\nreturn true\n}\n"},
	}},
	{"get-ignores-the-version", check.IntactContent, []edit{
		{"internal/ui/api/documents.go", `get(c.doc(), c.query.Get("version"))`, `get(c.doc(), "")`},
	}},
}
