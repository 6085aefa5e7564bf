//go:build unix

package worker

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/workload"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAWriteThatCreatesADocumentMayBeOvertakenByAnEditOfIt(t *testing.T) {
	p := plan.New(must(workload.Load("../../workloads/smoke.json")))
	doc := p.Docs[slices.IndexFunc(p.Docs, func(d plan.Doc) bool {
		return len(d.Writes) > 1 && p.Writes[d.Writes[0]].Timed() && p.Spaces[p.Scopes[d.Scope].Space].Root == d.Scope
	})]
	space := p.Scopes[doc.Scope].Space
	owner := p.Spaces[space].Owner
	dir := must(os.MkdirTemp("", "load")) // A socket's path must be short.
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	home := filepath.Join(dir, "home")
	must(MakeHome(home, p.Keys, p.FirstDevice(owner), owner, client.Settings{}, false))
	running := must(peer.Start(t.Context(), peer.Config{Home: home, Listen: "127.0.0.1:0"}))
	defer running.Close()
	defer must(api.Serve(running)).Close()
	c := client.New(home)
	defer c.Close()
	var records []byte
	for _, r := range must(must(p.Found(space)).Records()) {
		records = append(base64.StdEncoding.AppendEncode(records, r.Bytes()), '\n')
	}
	must(c.ImportRecords(t.Context(), bytes.NewReader(records)))

	journal := must(check.OpenJournal(filepath.Join(dir, "history")))
	defer journal.Close()
	writer := NewWriter(p, journal)
	for _, id := range []plan.WriteID{doc.Writes[1], doc.Writes[0]} {
		if err := must(writer.Draft(id)).Commit(t.Context(), c, client.Local, time.Minute); err != nil {
			t.Errorf("write %d: %v", id, err)
		}
	}
}
