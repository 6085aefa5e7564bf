package peer_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestASourcesLargeFileIsPaddedCoarselyWhereverItGoes(t *testing.T) {
	testnet.Virtual(t, testASourcesLargeFileIsPaddedCoarselyWhereverItGoes)
}

func testASourcesLargeFileIsPaddedCoarselyWhereverItGoes(t *testing.T) {
	ctx, rita := t.Context(), testnet.Device(t, "rita", testnet.Community(t, 1)...)
	source, _ := admitSource(t, rita, "tips")
	file := make([]byte, 1_100_000)
	rand.Read(file)
	for name, p := range map[string]*testnet.Peer{"source": source, "reporter": rita} {
		before := must(p.Status(ctx))(t).BytesSent
		must(p.Put(ctx, testnet.Doc("tips:"+name), bytes.NewReader(file), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
		until(t, "the "+name+" to send a whole class", func() bool { return must(p.Status(ctx))(t).BytesSent-before > 1_300_000 })
	}
	newSpace(t, rita, "paper")
	before := must(rita.Status(ctx))(t).BytesSent
	must(rita.Move(ctx, testnet.Doc("tips:reporter"), testnet.Doc("paper:lead"), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	until(t, "the moved file to fill a whole class", func() bool { return must(rita.Status(ctx))(t).BytesSent-before > 1_300_000 })
}
