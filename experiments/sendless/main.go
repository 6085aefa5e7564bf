// Command sendless measures what a real binary sends for new files and for small edits. It starts
// one host and one device, and reports the device's own count of the bytes that it sent, TLS included.
//
//	cd experiments && go run ./sendless BINARY FILE...
//
// Each file must be a text of at least 30,000 bytes. All are edited through put, and the first in other ways too.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"harborline/client"
)

const (
	storySize = 30_000
	trials    = 15
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

type device struct {
	*client.Client
	folder string
	made   int
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: sendless BINARY FILE...")
	}
	run := func(args ...string) []byte { return must(exec.Command(os.Args[1], args...).Output()) }
	dir := must(os.MkdirTemp("", "sendless"))
	defer func() { check(os.RemoveAll(dir)) }()
	var cluster struct{ Peers []struct{ Home, Card string } }
	check(json.Unmarshal(run("--json", "cluster", "up", "--dir", dir, "--community", "1", "--devices", "1"), &cluster))
	defer run("cluster", "down", "--dir", dir)
	home := cluster.Peers[1].Home
	d := &device{Client: client.New(home), folder: filepath.Join(dir, "folder")}
	for _, space := range []string{"desk", "synced"} {
		run("--home", home, "space", "create", space, "--host", cluster.Peers[0].Card)
	}
	check(os.Mkdir(d.folder, 0o700))
	must(d.AddFolder(ctx, d.folder, "synced"))
	time.Sleep(2 * time.Second)

	for _, name := range os.Args[2:] {
		d.newFile(filepath.Base(name), must(os.ReadFile(name)))
	}
	fmt.Printf("\nOne word changed in %d bytes: median and most bytes sent\n", storySize)
	for _, name := range os.Args[2:] {
		d.edits(filepath.Base(name), must(os.ReadFile(name))[:storySize], d.put)
	}
	story := must(os.ReadFile(os.Args[2]))[:storySize]
	d.edits("synced folder", story, d.saveFile)
	d.edits("editor", story, d.saveTyped)
}

// cost returns the bytes sent from a write until the device has been quiet for a moment.
func (d *device) cost(write func()) int {
	before := must(d.Status(ctx)).BytesSent
	write()
	for last := before; ; time.Sleep(30 * time.Millisecond) {
		now := must(d.Status(ctx)).BytesSent
		if now == last && now > before {
			return int(now - before)
		}
		last = now
	}
}

func (d *device) newName() string {
	d.made++
	return fmt.Sprintf("%d.txt", d.made)
}

func (d *device) newFile(name string, data []byte) {
	for _, n := range slices.Compact([]int{min(2000, len(data)), min(storySize, len(data)), len(data)}) {
		var sent []int
		for range 5 {
			sent = append(sent, d.cost(func() { d.put(d.newName(), data[:n]) }))
		}
		slices.Sort(sent)
		fmt.Printf("%-28s %9d bytes travel at %5.1f%%\n", name, n, 100*float64(sent[2])/float64(n))
	}
}

func (d *device) put(name string, data []byte) {
	must(d.Put(ctx, client.Doc{Scope: "desk", Path: name}, bytes.NewReader(data), client.WriteOptions{}))
}

func (d *device) saveFile(name string, data []byte) {
	check(os.WriteFile(filepath.Join(d.folder, name), data, 0o600))
}

// saveTyped saves as the editor does. Forty random bytes stand for a word's Yjs update, and those with the text for a whole state.
func (d *device) saveTyped(name string, data []byte) {
	doc := client.Doc{Scope: "desk", Path: name}
	found, err := d.Stat(ctx, doc)
	if err != nil {
		d.put(name, data)
		return
	}
	doc.Resource = found.Resource
	held := must(d.Typed(ctx, client.TypedRequest{Doc: doc}))
	update := make([]byte, 40)
	for i := range update {
		update[i] = byte(rand.Int())
	}
	if held.Whole {
		update = slices.Concat(update, data)
	}
	must(d.SaveTyped(ctx, client.TypedSave{
		Doc: doc, Base: held.Base, Origin: held.Origin, Whole: held.Whole, Text: string(data), Update: update, Caret: update[:10], Since: time.Now(),
	}))
}

// edits changes a word in a new story, then one close by, and then others anywhere. Last it changes five in one save.
func (d *device) edits(way string, story []byte, save func(name string, data []byte)) {
	var name string
	var text []byte
	anywhere := func() int { return rand.IntN(storySize - 1000) }
	change := func(places ...int) int {
		for _, near := range places {
			from := near + bytes.IndexAny(text[near:], " \n") + 1
			text = slices.Replace(text, from, from+min(12, bytes.IndexAny(text[from:], " \n")), fmt.Appendf(nil, "word%d", rand.IntN(1000))...)
			text = bytes.ToValidUTF8(text, nil)
		}
		return d.cost(func() { save(name, text) })
	}
	begin := func() {
		name, text = d.newName(), bytes.ToValidUTF8(story, nil)
		d.cost(func() { save(name, text) })
	}
	var first, nearby, second, later, five []int
	for range trials {
		begin()
		five = append(five, change(anywhere(), anywhere(), anywhere(), anywhere(), anywhere()))
		begin()
		at := anywhere()
		first, nearby, second = append(first, change(at)), append(nearby, change(at+20)), append(second, change(anywhere()))
	}
	for range 60 {
		later = append(later, change(anywhere()))
	}
	fmt.Printf("%-14s first %s, close by %s, second place %s, 3rd to 12th %s, 33rd to 62nd %s, five at once %s\n",
		way, spread(first), spread(nearby), spread(second), spread(later[:10]), spread(later[30:]), spread(five))
}

func spread(sent []int) string {
	slices.Sort(sent)
	return fmt.Sprintf("%d %d", sent[len(sent)/2], sent[len(sent)-1])
}
