package mesh

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline/internal/identity"
)

func advertised(d *identity.Device, serial uint64, address string) listing {
	return signAdvert(d, advert{Key: d.ID(), Serial: serial, Address: address})
}

func dead(l listing) listing {
	l.DownSince = time.Now().UnixMilli()
	return l
}

func emptyDirectory() *directory { return newDirectory(nil, func(_, _ *view) {}) }

func TestGossipMergesAlikeInAnyOrder(t *testing.T) {
	a, b := newDevice(), newDevice()
	heard := []listing{
		advertised(a, 1, "a:1"), dead(advertised(a, 1, "a:1")), advertised(a, 2, "a:2"), advertised(a, 2, "a:3"),
		advertised(b, 5, "b:1"), dead(advertised(b, 5, "b:1")), advertised(b, 4, "b:2"),
	}
	var first *view
	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		d := emptyDirectory()
		for _, i := range random.Perm(len(heard)) {
			ok(t, d.merge(heard[i:i+1]))
		}
		if first == nil {
			first = d.view()
		}
		if v := d.view(); v.digests != first.digests || v.find(a.ID()).down() || !v.find(b.ID()).down() {
			t.Fatalf("%+v", v.listings)
		}
	}
}

func TestNobodyElseCanMoveAPeer(t *testing.T) {
	peer := newDevice()
	genuine := advertised(peer, 1, "true:1")
	forged := genuine
	forged.Advert.Serial, forged.Advert.Address = 2, "false:1"
	address := func(d *directory) string { return d.view().find(peer.ID()).Advert.Address }

	community := emptyDirectory()
	ok(t, community.merge([]listing{genuine}))
	if community.merge([]listing{forged}) == nil || address(community) != "true:1" {
		t.Error("a community peer took a forged advert")
	}
	for _, order := range [][]listing{{genuine, forged}, {forged, genuine}, {genuine, advertised(peer, 0, "older:1")}} {
		device := emptyDirectory()
		_ = device.follow(math.MaxUint64, order[:1])
		if err := device.follow(math.MaxUint64, order[1:]); err != nil || address(device) != "true:1" {
			t.Error("a device kept", address(device))
		}
	}
}

func TestAFloodOfNewKeysIsCapped(t *testing.T) {
	d, established := emptyDirectory(), newDevice()
	ok(t, d.merge([]listing{advertised(established, 1, "established:1")}))
	var crowd []listing
	for range 3 * maxPerAddress {
		crowd = append(crowd, advertised(newDevice(), 1, "one-machine:1"))
	}
	if ok(t, d.merge(crowd)); len(d.view().listings) != 1+maxPerAddress {
		t.Fatalf("%d listings", len(d.view().listings))
	}
	d.newcomers.SetLimit(0)
	d.newcomers.AllowN(time.Now(), int(d.newcomers.Tokens())-2)
	for i := range 10 {
		ok(t, d.merge([]listing{advertised(newDevice(), 1, fmt.Sprint("flood:", i+1))}))
	}
	ok(t, d.merge([]listing{advertised(established, 2, "established:2")}))
	if v := d.view(); len(v.listings) != 3+maxPerAddress || v.find(established.ID()).Advert.Serial != 2 {
		t.Fatalf("%d listings", len(v.listings))
	}
}

func TestADeathIsNotBackdatedAndIsForgottenInTheEnd(t *testing.T) {
	d, l := emptyDirectory(), advertised(newDevice(), 1, "a:1")
	ok(t, d.merge([]listing{l}))
	before := d.view().digests
	l.DownSince, l.Gone = time.Now().Add(-2*forgetAfter).UnixMilli(), true
	ok(t, d.merge([]listing{l}))
	if d.age(time.Now(), time.Minute); d.view().digests[outline] != before[outline] || d.view().digests[complete] == before[complete] {
		t.Fatal("a rumour made a peer gone, or did nothing")
	}
	d.age(time.Now().Add(forgetAfter+time.Minute), time.Minute)
	if ok(t, d.merge([]listing{l})); len(d.view().listings) != 0 {
		t.Fatal("a long-dead peer is still listed")
	}
}

func TestParseSeed(t *testing.T) {
	host := newDevice()
	card := host.Card()
	if _, err := ParseSeed(card.String()); err == nil {
		t.Error("took a card without an address")
	}
	card.Address = "peer.example.org:7420"
	for text, want := range map[string]Seed{
		card.String():         {Key: host.ID(), Address: card.Address},
		"127.0.0.1:80" + "\n": {Address: "127.0.0.1:80"},
		"[::1]:80":            {Address: "[::1]:80"},
	} {
		if got, err := ParseSeed(text); got != want || err != nil {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "host", ":80", "host:0", "host:65536", "a b:1", "0.0.0.0:80", "[fe80::1]:80", "224.0.0.1:80", "http://host:80", card.String()[:60]} {
		if _, err := ParseSeed(text); err == nil {
			t.Errorf("took %q", text)
		}
	}
}

func randomKey(r *rand.ChaCha8) (key [32]byte) {
	_, _ = r.Read(key[:])
	return key
}

func randomEntries(r *rand.ChaCha8, n int) []Entry {
	entries := make([]Entry, n)
	for i := range entries {
		entries[i].Key = randomKey(r)
	}
	return entries
}

func TestPlacementSpreadsOwnersAndKeepsEachOnFewHosts(t *testing.T) {
	r := rand.NewChaCha8([32]byte{1})
	entries := randomEntries(r, 50)
	load := map[identity.DeviceID]int{}
	for range 2000 {
		for _, e := range RankHosts(entries, randomKey(r), randomKey(r))[:minHosts] {
			load[e.Key]++
		}
	}
	for _, e := range entries {
		if n := load[e.Key]; n < 80 || n > 160 {
			t.Errorf("a host has %d spaces, and the mean is 120", n)
		}
	}
	clear(load)
	owner := randomKey(r)
	for range 500 {
		for _, e := range RankHosts(entries, owner, randomKey(r))[:minHosts] {
			load[e.Key]++
		}
	}
	if len(load) != OwnerPool {
		t.Errorf("one owner's spaces are on %d hosts", len(load))
	}

	before := RankHosts(entries, owner, owner)
	slices.Reverse(entries)
	entries[slices.Index(entries, before[0])].Down = true
	if after := RankHosts(entries, owner, owner); len(after) != 49 || !slices.Contains(after[:minHosts], before[1]) || !slices.Contains(after[:minHosts], before[2]) {
		t.Error("one death moved more than one host")
	}
}
