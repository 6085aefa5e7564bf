// Command keys compares two ways of giving a scope's readers a new key after a
// revocation: one envelope for each reader, and about √n bucket keys.
//
// Both run on the product's own sealing and signed items. After each rekeying,
// some remaining readers must open the new key, and a removed one must not.
//
//	cd experiments && go run ./keys
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

var domain = seal.Domain{Purpose: seal.ForEpoch, Space: [32]byte{1}, Scope: [32]byte{2}}

// scheme distributes the keys of one scope.
type scheme interface {
	// rekey returns a new secret for the readers. It calls writable once the
	// secret may be written under, which can be before every envelope exists.
	rekey(out *outbox, readers []*identity.Device, removed []*identity.Device, writable func()) *seal.Secret
	// open returns the newest secret, or nil, given all that was ever sent.
	open(out *outbox, reader *identity.Device) *seal.Secret
}

// outbox signs items and keeps them as a host would.
type outbox struct {
	author    *identity.Device
	epoch     *item.Item
	envelopes map[identity.DeviceID][]*item.Item
	// items and bytes count what was sent since they were last cleared.
	items, bytes int
}

func (o *outbox) sign(body item.Body) *item.Item {
	body.Stamp = item.Stamp{Space: domain.Space, Scope: domain.Scope}
	body.Heads = append(body.Heads, [32]byte{3})
	it := must(item.Sign(o.author, body))
	o.items, o.bytes = o.items+1, o.bytes+len(it.Raw)
	return it
}

func (o *outbox) sendEpoch(sealed []byte) {
	o.epoch = o.sign(item.Body{Kind: item.Epoch, Sealed: sealed})
}

func (o *outbox) sendEnvelope(to identity.DeviceID, sealed []byte) {
	o.envelopes[to] = append(o.envelopes[to], o.sign(item.Body{Kind: item.Envelope, Epoch: o.epoch.ID, To: to, Sealed: sealed}))
}

// download is what one reader fetches for the newest epoch.
func (o *outbox) download(reader identity.DeviceID) int {
	size := len(o.epoch.Raw)
	for _, it := range o.envelopes[reader] {
		if it.Epoch == o.epoch.ID {
			size += len(it.Raw)
		}
	}
	return size
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// removal picks who leaves. Device 0 made the first keys, and device 1 revokes.
type removal struct {
	name string
	pick func(devices []*identity.Device) []*identity.Device
}

var removals = []removal{
	{"one reader", func(d []*identity.Device) []*identity.Device { return d[len(d)-1:] }},
	{"1% of readers", func(d []*identity.Device) []*identity.Device { return d[len(d)-max(2, len(d)/100):] }},
	{"the keys' maker", func(d []*identity.Device) []*identity.Device { return d[:1] }},
}

func measure(table *tabwriter.Writer, name string, s scheme, devices []*identity.Device, r removal) {
	out := &outbox{author: devices[0], envelopes: map[identity.DeviceID][]*item.Item{}}
	s.rekey(out, devices, nil, func() {})

	removed := r.pick(devices)
	readers := slices.DeleteFunc(slices.Clone(devices), func(d *identity.Device) bool { return slices.Contains(removed, d) })
	out.author, out.items, out.bytes = devices[1], 0, 0
	start := time.Now()
	var writable time.Duration
	secret := s.rekey(out, readers, removed, func() { writable = time.Since(start) })
	all := time.Since(start)

	downloaded := 0
	for i, reader := range readers {
		downloaded += out.download(reader.ID())
		if i%(1+len(readers)/50) == 0 {
			if got := s.open(out, reader); got == nil || *got != *secret {
				log.Fatalf("%s: a reader cannot open the new key", name)
			}
		}
	}
	if s.open(out, removed[0]) != nil {
		log.Fatalf("%s: a removed device opened the new key", name)
	}
	fmt.Fprintf(table, "%d\t%s\t%s\t%.1f\t%.1f\t%d\t%.1f\t%.1f\t%.1f\n", len(devices), r.name, name,
		writable.Seconds()*1e3, all.Seconds()*1e3, out.items, float64(out.bytes)/1e3,
		float64(downloaded/len(readers))/1e3, float64(downloaded)/1e6)
}

func main() {
	sizes := flag.String("devices", "30,450,45000", "scope sizes to measure")
	flag.Parse()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "devices\tremoved\tscheme\twritable ms\tall sealed ms\titems\tstored KB\teach reader KB\tall readers MB")
	for size := range strings.SplitSeq(*sizes, ",") {
		devices := make([]*identity.Device, max(4, must(strconv.Atoi(size))))
		person := identity.NewRecovery()
		for i := range devices {
			devices[i] = identity.NewDevice(person)
		}
		for _, r := range removals {
			measure(table, "flat", &flat{}, devices, r)
			if len(devices) <= seal.MaxInline {
				measure(table, "flat, inline", &flat{inline: true}, devices, r)
			}
			measure(table, "buckets", &buckets{}, devices, r)
		}
	}
	if err := table.Flush(); err != nil {
		log.Fatal(err)
	}
}
