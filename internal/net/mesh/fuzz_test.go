package mesh

import (
	"bytes"
	"net"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

func fixedDevice(n byte) *identity.Device {
	return identity.DeviceFromSeed(identity.RecoveryFromSeed([32]byte{n}), [32]byte{n, 1})
}

// idle opens a Mesh that never runs, so that no input makes it dial.
func idle(f *testing.F, device *identity.Device, role Role) *Mesh {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(f)
	f.Cleanup(func() { listener.Close() })
	endpoint := must(wire.New(wire.Config{Device: device}))(f)
	return must(Open(Config{Device: device, Endpoint: endpoint, Role: role, Listener: listener, Dir: f.TempDir(), OutboxDir: f.TempDir()}))(f)
}

func sampleParcels(f *testing.F, d *identity.Device) []parcel {
	return []parcel{
		parcelOfCard(d.Card()),
		must(sealList(d, listReaders(d, d.Card()), 1, 1, entries{"k": {Value: []byte("v")}}))(f),
		must(sealNotice(d, d.Card(), "kind", []byte("payload")))(f),
	}
}

// FuzzRequest feeds a community peer whatever a stranger could send.
func FuzzRequest(f *testing.F) {
	m, other := idle(f, fixedDevice(1), RoleCommunity), fixedDevice(2)
	for _, q := range []request{
		{Ping: new(complete)}, {Compare: &comparison{}}, {Tell: []listing{dead(advertised(other, 1, "a:1"))}},
		{Host: &hostQuery{}}, {Card: new(other.Person())}, {Put: sampleParcels(f, other)},
	} {
		f.Add(codec.Marshal(q))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var q request
		if codec.Unmarshal(frame, &q) != nil {
			return
		}
		if r, err := m.respond(identity.DeviceID{}, &q); err == nil && len(codec.Marshal(r)) > wire.MaxFrame {
			t.Fatal("the reply does not fit a frame")
		}
		if m.office.used > m.office.quota || !all(m.directory.view().listings, func(l listing) bool { return l.signed() }) {
			t.Fatal("the quota was passed, or an unsigned advert is listed")
		}
	})
}

// FuzzReply feeds a device whatever a home peer could send.
func FuzzReply(f *testing.F) {
	device := fixedDevice(1)
	m := idle(f, device, RoleDevice)
	f.Add(codec.Marshal(reply{Buckets: 3, Listings: []listing{advertised(fixedDevice(2), 1, "a:1")}}))
	f.Add(codec.Marshal(reply{Push: &push{Parcels: sampleParcels(f, device)}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var r reply
		if codec.Unmarshal(frame, &r) != nil {
			return
		}
		_ = m.directory.follow(r.Buckets, flipAges(r.Listings))
		if r.Push != nil {
			for _, p := range r.Push.Parcels {
				m.inbox.handle(p, false, nil)
			}
		}
		if list := m.List(); len(list) > 1 || (len(list) == 1 && !bytes.Equal(list["k"], []byte("v"))) || len(m.Card().Devices) != 1 {
			t.Fatal("a home peer changed the list or the card")
		}
	})
}

func FuzzParseSeed(f *testing.F) {
	f.Add("peer.example.org:7420")
	f.Add(fixedDevice(1).Card().String())
	f.Fuzz(func(t *testing.T, text string) {
		if seed, err := ParseSeed(text); err == nil {
			if _, _, err := net.SplitHostPort(seed.Address); err != nil {
				t.Fatalf("took %q", seed.Address)
			}
		}
	})
}
