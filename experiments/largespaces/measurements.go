//go:build linux

package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"harborline/client"
)

const fileSize = 500_000

func slowJoin(n *network, mb int) {
	devices := n.start(3, 2)
	owner, phone, files := devices[0], devices[1], mb*1e6/fileSize
	space := n.space(owner, "s")
	check(owner.put(space, "note", []byte("The first note.")))
	owner.fill(space, files, files, fileSize)
	addresses := map[string]bool{}
	for _, p := range n.peers {
		addresses[p.status().Address] = true
	}
	line := slowLine(addresses)
	defer line.Close()
	phone.stop()
	file, settings := filepath.Join(phone.Home, "settings.json"), map[string]any{}
	check(json.Unmarshal(must(os.ReadFile(file)), &settings))
	settings["proxy"], settings["listen"] = line.Addr().String(), "off"
	check(os.WriteFile(file, must(json.Marshal(settings)), 0o600))
	phone.start()
	time.Sleep(2 * time.Second)

	start := time.Now()
	_ = phone.command("join", owner.grant(phone, space, "write")).Run() // It may give up waiting, and the peer goes on.
	until("listed", func() bool { return phone.lists(space, files+1) })
	n.noteTime("listed", start)
	until("read", func() bool { return phone.reads(space, "note") })
	n.noteTime("read", start)
	check(phone.put(space, "note", []byte("An edit.")))
	n.noteTime("saved", start)
}

func coldSync(n *network, mb int) {
	devices := n.start(1, 6)
	owner, files := devices[0], mb*1e6/fileSize
	space := n.space(owner, "s")
	owner.fill(space, files, files, fileSize)
	var times []float64
	for _, p := range devices[1:] {
		syscall.Sync()
		start := time.Now()
		owner.grant(p, space, "read")
		until("in sync", func() bool { return p.status().StoreBytes > int64(mb)*1e6 && p.inSync(space) })
		times = append(times, time.Since(start).Seconds())
	}
	slices.Sort(times)
	n.note("median of five %.3f s", times[2])
}

func phone(n *network, mb int) {
	const size = 2_000_000
	devices := n.start(2, 2)
	owner, phone, files := devices[0], devices[1], mb*1e6/size
	phone.run("settings", "--budget", strconv.Itoa(mb*1e6/4))
	space := n.space(owner, "s")
	owner.fill(space, files, files, size)
	start, most := time.Now(), 0.0
	owner.grant(phone, space, "write")
	until("listed", func() bool { return phone.lists(space, files) })
	n.noteTime("listed", start)
	for i := range files {
		doc := client.Doc{Scope: space, Path: strconv.Itoa(i)}
		data := must(phone.api.ReadAll(ctx, doc, ""))
		if !bytes.Equal(data, must(owner.api.ReadAll(ctx, doc, ""))) {
			panic("it read other bytes")
		}
		check(phone.put(space, doc.Path, append(data, "An edit."...)))
		most = max(most, phone.disk())
	}
	n.noteTime("all read and edited", start)
	n.note("most disk %.0f MB", most)
}

func join(n *network, versions int) {
	devices := n.start(1, 3)
	owner, newcomer, host := devices[0], devices[1], n.hosts[0]
	space := n.space(owner, "s")
	owner.fill(space, versions, 1000, 8)
	sent := host.status().BytesReceived
	n.worstSave(devices[2], func() {
		start := time.Now()
		owner.grant(newcomer, space, "write")
		until("read", func() bool { return newcomer.reads(space, "0") })
		n.noteTime("read", start)
		until("in sync", func() bool { return newcomer.inSync(space) })
		n.noteTime("in sync", start)
	})
	n.note("came %.2f times", float64(newcomer.status().BytesReceived)/float64(sent))
	n.note("device's peak %d MB", newcomer.memory("VmHWM"))
	time.Sleep(time.Duration(versions) * 20 * time.Microsecond) // for the archives
	for i, p := range []*peer{host, newcomer} {
		p.stop()
		start := time.Now()
		p.start()
		n.note("%s restarts in %.2f s with %d MB", []string{"host", "device"}[i], time.Since(start).Seconds(), p.memory("VmRSS"))
	}
}

// cut removes the person who wrote everything.
func cut(n *network, documents int) {
	devices := n.start(1, 3)
	owner, writer := devices[0], devices[1]
	space := n.space(owner, "s")
	writer.run("join", owner.grant(writer, space, "write"))
	writer.fill(space, 2*documents, documents, 8)
	until("in sync", func() bool { return owner.inSync(space) && owner.lists(space, documents) })
	syscall.Sync()
	time.Sleep(3 * time.Second)
	n.worstSave(devices[2], func() {
		owner.run("revoke", writer.Card, space, "--yes")
		time.Sleep(3 * time.Second)
	})
}

func firstPage(n *network, versions int) {
	owner := n.start(1, 1)[0]
	space := n.space(owner, "s")
	owner.fill(space, versions, 1, 8)
	log := owner.command("log", space+":0")
	out, start := bufio.NewReader(must(log.StdoutPipe())), time.Now()
	check(log.Start())
	must(out.Discard(2000))
	n.noteTime("first lines", start)
	must(out.WriteTo(io.Discard))
	check(log.Wait())
	n.noteTime("all", start)
}

func groups(n *network, count int) {
	devices := n.start(1, 2)
	owner, admin := devices[0], devices[1]
	space := n.space(owner, "s")
	for i := range count {
		group := fmt.Sprint("s/g", i)
		must(owner.api.CreateGroup(ctx, group))
		must(owner.api.Put(ctx, client.Doc{Scope: group, Path: "note"}, bytes.NewReader([]byte(group)), client.WriteOptions{Wait: client.Local}))
	}
	until("in sync", func() bool { return owner.inSync(space) })
	time.Sleep(2 * time.Second)
	start := time.Now()
	owner.grant(admin, space, "admin")
	n.noteTime("granted", start)
	until("read", func() bool { return admin.reads(fmt.Sprint("s/g", count-1), "note") })
	n.noteTime("the last is read", start)
}

func grants(n *network, rounds int) {
	devices := n.start(3, 2)
	owner, person := devices[0], devices[1]
	space := n.space(owner, "s")
	start := time.Now()
	for range rounds {
		owner.grant(person, space, "read")
		owner.run("revoke", person.Card, space, "--yes")
	}
	n.noteTime("took", start)
	n.note("store %.1f MB", float64(owner.status().StoreBytes)/1e6)
}
