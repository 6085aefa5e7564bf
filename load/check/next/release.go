package main

import (
	_ "embed"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/net/release"
	"harborline/load/check/overlay"
)

var (
	//go:embed testdata/record.go
	newRecord string
	//go:embed testdata/messages.go
	newMessages string
)

func edit(file, old, now string) overlay.Edit { return overlay.Edit{File: file, Old: old, New: now} }

func before(file, anchor, text string) overlay.Edit { return edit(file, anchor, text+anchor) }

// nextRelease changes every format that may grow, in the ways that docs/reference/upgrades.md allows.
var nextRelease = []overlay.Edit{
	edit("internal/net/release/release.go", fmt.Sprint("Reads  Level = ", release.Reads), fmt.Sprint("Reads Level = ", release.Reads+1)),
	edit("internal/net/release/release.go", "var stamped string", `var stamped = "99.0.0"`),

	// A rule set, which it starts at once, and a record of a new form.
	edit("internal/authority/record.go", fmt.Sprint("LatestRules = ", authority.LatestRules), fmt.Sprint("LatestRules = ", authority.LatestRules+1)),
	edit("internal/net/release/release.go", "const StartsRules = ", "const StartsRules = authority.LatestRules // "),
	edit("internal/authority/next.go", "", newRecord),
	edit("internal/app/spaces/upgrading/upgrading.go", "records.One(g.Raise(s.Device, s.Rules))", "g.RaiseWithMotto(s.Device, s.Rules)"),

	// A sync message that may be skipped, and one that it only reads.
	edit("internal/sync/protocol/next.go", "", newMessages),
	before("internal/sync/protocol/decode.go", "\tif t >= firstSkippable {", "if m := d.added(t); m != nil {\nreturn m\n}\n"),
	before("internal/sync/gate/decide.go", "\tcase *protocol.Renew, *protocol.Renewed:", "case *protocol.News:\nreturn Send\n"),
	before("internal/sync/replicate/link.go", "\tif n.closed || l.peer == n.self {", "defer l.send(&protocol.News{})\n"),
	before("internal/sync/replicate/receive.go", "*protocol.Unknown:", "*protocol.News, *protocol.Vow, "),
	before("load/check/puppet.go", "*protocol.Beat", "*protocol.News, "),
	before("load/check/recorder.go", "*protocol.Hello, ", "*protocol.News, "),

	// A field of each sync message that can take one, of each mesh message, and of the advert.
	before("internal/sync/protocol/encode.go", "\treturn append(append(make([][]byte, 0, 1+len(tail))", "if extensible(m) && tail == nil {\nhead = append(head, `a new field`...)\n}\n"),
	edit("internal/net/mesh/message.go", "type request struct {", "type request struct {\nAdded int `cbor:\"250,keyasint\"`"),
	edit("internal/net/mesh/message.go", "type reply struct {", "type reply struct {\nAdded int `cbor:\"250,keyasint\"`"),
	edit("internal/net/mesh/message.go", "type push struct {", "type push struct {\nAdded int `cbor:\"250,keyasint\"`"),
	before("internal/net/mesh/listing.go", "\treturn listing{Advert: a, Signature:", "a.later = string(codec.Marshal([]int{7}))\n"),
}
