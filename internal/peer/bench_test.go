package peer_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"runtime"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

// BenchmarkIdleDevice reports what one more device costs a process, with one space and its API.
func BenchmarkIdleDevice(b *testing.B) {
	host := testnet.Community(b, 1)[0]
	usage := func() (heap, goroutines float64) {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse), float64(runtime.NumGoroutine())
	}
	heapBefore, goroutinesBefore := usage()
	for b.Loop() {
		device := testnet.Device(b, "Ana", host)
		if _, err := device.CreateSpace(b.Context(), client.SpaceRequest{Name: "desk"}); err != nil {
			b.Fatal(err)
		}
		device.Write("desk:a", "text", client.Saved)
		device.Close()
	}
	heap, goroutines := usage()
	b.ReportMetric((heap-heapBefore)/float64(b.N)/1024, "KiB/device")
	b.ReportMetric((goroutines-goroutinesBefore)/float64(b.N), "goroutines/device")
}

// BenchmarkRevokeCascade times the whole call, preview and new keys included,
// for an editor with 30,000 grants to as many people below them.
func BenchmarkRevokeCascade(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		b.StopTimer()
		ana, editor := testnet.Device(b, "Ana"), identity.NewDevice(identity.NewRecovery())
		owner, err := ana.Running.Home().Device("")
		check(err)
		genesis, err := authority.Genesis(owner, nil, identity.NewSeed())
		check(err)
		g, err := authority.New(genesis)
		check(err)
		var export bytes.Buffer
		fmt.Fprintln(&export, base64.StdEncoding.EncodeToString(genesis.Bytes()))
		grant := func(by, to *identity.Device) {
			_, records, err := g.GrantCard(by, to.Card(), authority.Terms{Scope: g.Space().Root(), Level: authority.Write, CanShare: true})
			check(err)
			for _, record := range records {
				check(g.Add(record))
				fmt.Fprintln(&export, base64.StdEncoding.EncodeToString(record.Bytes()))
			}
		}
		grant(owner, editor)
		for range 30000 {
			grant(editor, identity.NewDevice(identity.NewRecovery()))
		}
		_, err = ana.ImportRecords(b.Context(), &export)
		check(err)
		b.StartTimer()
		_, err = ana.Revoke(b.Context(), client.RevokeRequest{Who: editor.Person().String(), Scope: g.Space().String()})
		check(err)
	}
}
