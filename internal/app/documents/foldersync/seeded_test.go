package foldersync_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// day is random work in a space that Ann and Bob sync, and a group that is Ann's alone. No word is written twice.
type day struct {
	*rand.Rand
	ann, bob, closed *desk
	// shared and secret are what the space and the group must have.
	shared, secret files
	words          int
}

func TestSeededWorkLosesNoWordAndLeaksNone(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &day{Rand: rand.New(rand.NewPCG(seed, 65)), shared: files{}, secret: files{}}
			_, d.ann, d.bob, d.closed = withSecond(t, files{}, false)
			steps := slices.Repeat([]func(string){d.saveOverAddition, d.saveOverCut, d.dragInAndOut, d.dragInAndOut, d.saveOverErasure}, 2)
			d.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			for i, step := range append(steps, d.saveLikeRow) {
				if len(d.shared) < 2 {
					d.write(d.ann, fmt.Sprintf("story%d.md", i), d.line()+d.line()+d.line())
				}
				step(slices.Sorted(maps.Keys(d.shared))[d.IntN(len(d.shared))])
				d.checkEveryWord()
			}
		})
	}
}

func (d *day) checkEveryWord() {
	d.ann.t.Helper()
	settle(d.shared, d.ann, d.bob)
	settle(d.secret, d.closed)
}

func (d *day) line() string {
	var words []string
	for range 4 + d.IntN(12) {
		d.words++
		words = append(words, fmt.Sprint(strings.Repeat("w", 1+d.IntN(6)), d.words))
	}
	return strings.Join(words, " ") + ".\n\n"
}

// maybeStopped does something while a peer runs, or while it does not.
func (d *day) maybeStopped(who *desk, do func()) {
	if d.IntN(2) == 0 {
		who.Stop()
		defer who.Start()
	}
	do()
}

// saveLikeRow has Ann's old editor add a line that is Bob's but for a word.
func (d *day) saveLikeRow(name string) {
	buffer, row := d.shared[name], d.line()
	d.write(d.bob, name, buffer+"his "+row)
	d.maybeStopped(d.ann, func() { d.ann.save(files{name: buffer + "hers " + row}) })
	d.ann.awaitHolds(holds{name: client.HoldSent})
	d.ann.discard(name)
}

// write makes a save that must be sent unasked.
func (d *day) write(who *desk, name, text string) {
	d.shared[name] = text
	d.maybeStopped(who, func() { who.save(files{name: text}) })
	d.checkEveryWord()
}

// saveStale has Ann's editor save an old text, which must be held.
func (d *day) saveStale(name, buffer string) {
	_, shorter, _ := strings.Cut(buffer, "\n\n")
	d.maybeStopped(d.ann, func() {
		d.ann.save(files{name: []string{d.line() + buffer, buffer + d.line(), buffer, shorter}[d.IntN(4)]})
	})
	d.ann.awaitHolds(holds{name: client.HoldUndoing})
	settle(d.shared, d.bob)
	d.ann.discard(name)
}

func (d *day) saveOverAddition(name string) {
	buffer := d.shared[name]
	d.write(d.bob, name, buffer+d.line())
	d.saveStale(name, buffer)
}

func (d *day) saveOverCut(name string) {
	before, cut, after := d.shared[name], d.line(), d.line()
	d.write(d.bob, name, before+cut+after)
	d.write(d.bob, name, before+after)
	d.saveStale(name, before+cut+after)
}

func (d *day) saveOverErasure(name string) {
	buffer := d.shared[name]
	d.ann.erase(name, "")
	delete(d.shared, name)
	d.checkEveryWord()
	d.maybeStopped(d.bob, func() { d.bob.save(files{name: buffer + d.line()}) })
	d.bob.awaitHolds(holds{name: client.HoldUndoing})
	d.bob.discard(name)
}

// dragInAndOut takes a file into the group, perhaps as Bob edits it, and then back, where it is held.
func (d *day) dragInAndOut(name string) {
	text := d.shared[name]
	if d.IntN(2) == 0 {
		d.ann.drag(name, d.closed)
	} else {
		d.ann.Stop()
		d.ann.drag(name, d.closed)
		text += d.line()
		d.bob.Write("news:"+name, text, client.Saved)
		d.ann.Start()
	}
	delete(d.shared, name)
	d.secret[name] = text
	d.checkEveryWord()

	text += d.line()
	d.secret[name] = text
	d.closed.save(files{name: text})
	d.ann.AwaitText("news/second:"+name, text)
	d.checkEveryWord()
	d.maybeStopped(d.ann, func() { d.closed.drag(name, d.ann) })
	d.ann.awaitProblem(client.ProblemHeld, name)
	d.closed.awaitProblem(client.ProblemUnsent, name)
	settle(d.shared, d.bob)
	switch d.IntN(3) {
	case 0:
		d.ann.allow(name)
		d.shared[name] = text
		delete(d.secret, name)
	case 1:
		must(d.ann.Erase(d.ann.t.Context(), client.EraseRequest{Doc: testnet.Doc("news/second:" + name)}))
		delete(d.secret, name)
		d.ann.discard(name)
	default:
		d.ann.discard(name)
	}
}
