package peer_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/replicate"
	"harborline/tools/testnet"
)

func TestARevocationReportsWhatItsDryRunDid(t *testing.T) {
	testnet.Virtual(t, testARevocationReportsWhatItsDryRunDid)
}

func testARevocationReportsWhatItsDryRunDid(t *testing.T) {
	ana := testnet.Device(t, "Ana")
	req := importEditor(t, ana, 10, 4)
	req.DryRun = true
	foretold := must(ana.Revoke(t.Context(), req))(t)
	req.DryRun = false
	done := must(ana.Revoke(t.Context(), req))(t)
	if len(done.Lost) != 5 || done.Record == "" || foretold.Digest == "" {
		t.Fatalf("the editor and four invitees should have lost access: %+v", done)
	}
	foretold.Digest = ""
	foretold.Record, foretold.Invitees, foretold.Confirmation = done.Record, []string{}, done.Confirmation
	if !reflect.DeepEqual(done, foretold) {
		t.Fatalf("foretold %+v, and then reported %+v", foretold, done)
	}
	_, err := ana.Revoke(t.Context(), req)
	wantCode(t, err, client.CodeNotFound)
}

func TestWhoeverLeavesASpaceIsStillToldItsNames(t *testing.T) {
	testnet.Virtual(t, testWhoeverLeavesASpaceIsStillToldItsNames)
}

func testWhoeverLeavesASpaceIsStillToldItsNames(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	space := newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Write)
	req := client.RevokeRequest{Who: "me", Scope: space.Space, DryRun: true}
	var foretold client.Revocation
	until(t, "Ben to learn the names", func() bool {
		foretold, _ = ben.Revoke(t.Context(), req) // it fails until the space has arrived
		return foretold.Names[space.Space] == "desk" && foretold.Names[ana.Self.Person] == "Ana"
	})
	req.DryRun = false
	if done := must(ben.Revoke(t.Context(), req))(t); !maps.Equal(done.Names, foretold.Names) {
		t.Fatalf("got the names %v, want %v", done.Names, foretold.Names)
	}
}

// BenchmarkRevocationInForce reports how long after the call a cut is in force,
// for an editor with 30,000 grants below them. Give it a count, such as -benchtime 3x.
func BenchmarkRevocationInForce(b *testing.B) {
	for _, people := range []int{90, 30_000} {
		b.Run(fmt.Sprint("people=", people), func(b *testing.B) {
			var total, worst time.Duration
			for b.Loop() {
				b.StopTimer()
				var inForce atomic.Pointer[time.Time]
				ana := testnet.New(b, peer.InitOptions{Name: "Ana"})
				ana.Config.Audit = func(a replicate.Audit) {
					if a.Kind == replicate.AuditRecord && a.Record.IsCut() {
						inForce.Store(new(time.Now()))
					}
				}
				req := importEditor(b, ana.Start(), 30_000, people)
				b.StartTimer()
				start := time.Now()
				if out, err := ana.Running.Access.Revoke(b.Context(), req); err != nil || len(out.Lost) != people+1 {
					b.Fatalf("%d people lost access: %v", len(out.Lost), err)
				}
				b.StopTimer()
				took := inForce.Load().Sub(start)
				total, worst = total+took, max(worst, took)
				ana.Stop()
				b.StartTimer()
			}
			b.ReportMetric(total.Seconds()*1000/float64(b.N), "mean-ms-to-force")
			b.ReportMetric(worst.Seconds()*1000, "worst-ms-to-force")
		})
	}
}

// importEditor gives a peer a space in which an editor has shared their grant,
// and returns the request that removes the editor.
func importEditor(t testing.TB, p *testnet.Peer, grants, people int) client.RevokeRequest {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	owner, err := p.Running.Home().Device("")
	check(err)
	genesis, err := authority.Genesis(owner, nil, identity.NewSeed())
	check(err)
	g, err := authority.New(genesis)
	check(err)
	grant := func(by, to *identity.Device) {
		_, records, err := g.GrantCard(by, to.Card(), authority.Terms{Scope: g.Space().Root(), Level: authority.Write, CanShare: true})
		check(err)
		for _, record := range records {
			check(g.Add(record))
		}
	}
	cast := make([]*identity.Device, 1+people)
	for i := range cast {
		cast[i] = identity.NewDevice(identity.NewRecovery())
	}
	grant(owner, cast[0])
	for i := range grants {
		grant(cast[0], cast[1+i%people])
	}
	var export bytes.Buffer
	for i := range g.Len() {
		fmt.Fprintln(&export, base64.StdEncoding.EncodeToString(g.At(i).Bytes()))
	}
	_, err = p.ImportRecords(t.Context(), &export)
	check(err)
	return client.RevokeRequest{Who: cast[0].Person().String(), Scope: g.Space().String()}
}
