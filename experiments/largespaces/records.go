//go:build linux

package main

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

// records imports grants that have all been revoked, each to another person, and then uses the space.
func records(n *network, count int) {
	devices := n.start(1, 2)
	owner, newcomer, host := devices[0], devices[1], n.hosts[0]
	space := n.space(owner, "s")
	past := owner.pastGuests(space, count/2)
	start := time.Now()
	must(owner.api.ImportRecords(ctx, past))
	n.note("imported in %.1f s with %d MB", time.Since(start).Seconds(), owner.memory("VmHWM"))
	until("saved", func() bool { return owner.put(space, "note", []byte("The first note.")) == nil })

	link := owner.grant(newcomer, space, "read")
	start = time.Now()
	_ = newcomer.command("join", link).Run() // It may give up waiting, and the peer goes on.
	until("read", func() bool { return newcomer.reads(space, "note") })
	n.note("a newcomer reads in %.1f s after %.0f MB", time.Since(start).Seconds(), float64(newcomer.status().BytesReceived)/1e6)

	for i, p := range []*peer{host, owner} {
		p.stop()
		start = time.Now()
		p.start()
		took := time.Since(start)
		time.Sleep(10 * time.Second) // for garbage to be given back
		n.note("%s restarts in %.1f s with %d MB and idles at %d", []string{"host", "device"}[i], took.Seconds(), p.memory("VmHWM"), p.memory("VmRSS"))
	}
	log := owner.command("access-log", space)
	out, most := must(log.StdoutPipe()), 0
	start = time.Now()
	check(log.Start())
	for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, out, 1<<20) {
		most = max(most, (&peer{PID: log.Process.Pid}).memory("VmHWM"))
	}
	check(log.Wait())
	n.note("access-log takes %.1f s, %d MB in the peer and %d in the command", time.Since(start).Seconds(), owner.memory("VmHWM"), most)
}

// pastGuests returns an export of so many grants and their revocations, signed with the peer's key.
func (p *peer) pastGuests(space string, guests int) *bytes.Buffer {
	device := must(identity.ParseDevice(must(os.ReadFile(filepath.Join(p.Home, home.DeviceFile)))))
	var lines bytes.Buffer
	check(p.api.ExportRecords(ctx, space, &lines))
	var g *authority.Graph
	for line := range bytes.FieldsSeq(lines.Bytes()) {
		if r := must(authority.Parse(must(base64.StdEncoding.AppendDecode(nil, line)))); g == nil {
			g = must(authority.New(r))
		} else {
			check(g.Add(r))
		}
	}
	add := func(r *authority.Record, err error) authority.RecordID {
		check(err)
		check(g.Add(r))
		lines.WriteString(base64.StdEncoding.EncodeToString(r.Bytes()) + "\n")
		return r.ID()
	}
	for range guests {
		var guest identity.PersonID
		must(rand.Read(guest[:]))
		grant := add(g.Grant(device, authority.Terms{To: authority.Audience{Person: guest}, Scope: g.Space().Root(), Level: authority.Read}))
		add(g.Revoke(device, grant, false))
	}
	return &lines
}
