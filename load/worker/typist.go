package worker

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/load/check"
	"harborline/load/plan"
)

// thinnedAge is how old a sweep takes the saves to be: old enough for their author to thin them, and too young for anyone else.
const thinnedAge = 30 * time.Minute

// typist is an owner's device that types a story, thins it and erases. Its documents are outside the
// plan, so their latency is not measured. The checker hears of each write, and of each erasure beforehand.
type typist struct {
	*member
	root plan.ScopeID
	// saves is shared by a device's typists, since a sweep thins the stories of them all.
	saves *openSaves
	// story is the latest save.
	story draft
	// erasures counts its attempts.
	erasures int
}

// draft is a version of a typist's document.
type draft struct {
	doc     client.Doc
	version item.ID
	text    string
}

func (w *worker) typists() (list []*typist) {
	if w.Workload.Typing == nil {
		return nil
	}
	saves := map[*member]*openSaves{}
	for _, space := range w.plan.Spaces[:min(w.Workload.Typing.Spaces, len(w.plan.Spaces))] {
		m := w.members[w.plan.FirstDevice(space.Owner)]
		if m == nil {
			continue
		}
		if saves[m] == nil {
			saves[m] = &openSaves{file: filepath.Join(w.Records, fmt.Sprintf("saves-%d.json", m.id))}
		}
		list = append(list, &typist{member: m, root: space.Root, saves: saves[m]})
	}
	return list
}

func (t *typist) play(ctx context.Context) {
	typing := t.Workload.Typing
	var tasks sync.WaitGroup
	tasks.Go(func() { t.repeat(ctx, typing.EraseEvery.Duration(), "erase", t.erase) })
	thinAt := t.now() + typing.ThinEvery.Duration()
	t.repeat(ctx, time.Duration(float64(time.Second)/typing.SavesPerSecond), "type", func(ctx context.Context, l *life) error {
		t.saves.mu.Lock()
		defer t.saves.mu.Unlock()
		if err := t.save(ctx); err != nil || t.now() < thinAt {
			return err
		}
		thinned, err := t.thin(ctx, l)
		if thinned { // A sweep passes over a copy that trails at that instant.
			thinAt = t.now() + typing.ThinEvery.Duration()
		}
		return err
	})
	tasks.Wait()
}

// thin sweeps, and reports whether that shortened the story's history. The peer thins a save once the
// next is saved, so the checker first hears how every save has ended.
func (t *typist) thin(ctx context.Context, l *life) (bool, error) {
	if err := t.saves.settle(func(save *openSave) error { return t.followUp(ctx, save) }); err != nil {
		return false, err
	}
	resource, err := item.ParseResourceID(t.story.doc.Resource)
	if err != nil {
		return false, err
	}
	space, err := t.writer.found(t.root)
	if err != nil {
		return false, err
	}
	retention := l.peer.Retention
	before, _ := retention.Node.Reader.Document(space.Space(), resource)
	err = retention.Sweep(ctx, time.Now().Add(thinnedAge))
	after, _ := retention.Node.Reader.Document(space.Space(), resource)
	return after.Versions < before.Versions, err
}

// followUp reports a save whose answer was cut off, if the peer made it. Nothing was typed after it.
func (t *typist) followUp(ctx context.Context, save *openSave) error {
	found, err := t.client.Stat(ctx, save.Doc)
	if client.CodeOf(err) == client.CodeNotFound || err == nil && found.Version == save.On.String() {
		return nil
	} else if err != nil {
		return err
	}
	_, err = t.report(ctx, save.Doc.Scope, client.Written{Resource: found.Resource, Version: found.Version, Path: found.Path}, save.Sum, save.On)
	save.Reported = err == nil
	return err
}

// repeat does something at intervals until the load ends, whenever the device is on.
func (t *typist) repeat(ctx context.Context, every time.Duration, doing string, do func(context.Context, *life) error) {
	for at := max(t.now(), 0); at < t.plan.End && t.sleepUntil(ctx, at); at = max(at+every, t.now()) {
		if l, _ := t.current(); l != nil {
			if err := do(l.ctx, l); err != nil && l.ctx.Err() == nil && client.CodeOf(err) != client.CodeTimeout {
				t.problem(t.id, doing, err)
			}
		}
	}
}

// begin writes a new document.
func (t *typist) begin(ctx context.Context) (draft, error) {
	space, err := t.writer.found(t.root)
	if err != nil {
		return draft{}, err
	}
	var text strings.Builder
	for text.Len() < t.Workload.Typing.StoryBytes {
		fmt.Fprintf(&text, "%s says %s.\n", check.Marker, rand.Text())
	}
	return t.put(ctx, client.Doc{Scope: space.Scope(t.root), Path: check.Marker + "-story-" + rand.Text() + ".md"}, text.String())
}

func (t *typist) put(ctx context.Context, doc client.Doc, text string) (draft, error) {
	written, err := t.client.Put(ctx, doc, strings.NewReader(text), client.WriteOptions{Wait: client.Local})
	if err != nil {
		return draft{}, err
	}
	d, err := t.report(ctx, doc.Scope, written, sha256.Sum256([]byte(text)), item.ID{})
	d.text = text
	return d, err
}

// report tells the checker of a write, and again once it is saved.
func (t *typist) report(ctx context.Context, scope string, written client.Written, sum [32]byte, typedOn item.ID) (d draft, err error) {
	space, err := t.writer.found(t.root)
	if err != nil {
		return d, err
	}
	d = draft{doc: client.Doc{Scope: scope, Resource: written.Resource}}
	if d.version, err = item.ParseID(written.Version); err != nil {
		return draft{}, err
	}
	record := check.Write{
		Author: t.device().ID(), Space: space.Space(), Doc: d.doc.String(), Path: written.Path, Version: d.version,
		Sum: sum, Started: time.Now(), TypedOn: typedOn,
	}
	t.journal.Wrote(record)
	if _, err = t.client.Await(ctx, scope, written.Version, client.WriteOptions{Wait: client.Saved, Timeout: timeout}); err == nil {
		record.Saved = true
		t.journal.Wrote(record)
	}
	return d, err
}

// retyped returns the text with one letter changed.
func (d draft) retyped() string {
	at := len(d.text) - 3 - mathrand.IntN(8)
	return d.text[:at] + rand.Text()[:1] + d.text[at+1:]
}

// save types on. After a failure it begins another story, since the peer may have made a version that it did not name.
func (t *typist) save(ctx context.Context) error {
	last := t.story
	t.story = draft{}
	next, err := t.typeOn(ctx, last)
	if err == nil {
		t.story = next
	}
	return err
}

func (t *typist) typeOn(ctx context.Context, last draft) (draft, error) {
	if last.text == "" {
		return t.begin(ctx)
	}
	text, base := last.retyped(), last.version.String()
	save := &openSave{Doc: last.doc, On: last.version, Sum: sha256.Sum256([]byte(text))}
	if err := t.saves.add(save); err != nil {
		return draft{}, err
	}
	written, err := t.client.SaveTyped(ctx, client.TypedSave{
		Doc: last.doc, Base: []string{base}, Origin: base, Text: text, Update: []byte(rand.Text()), Whole: true, Since: time.Now(),
	})
	if err != nil {
		return draft{}, err
	}
	next, err := t.report(ctx, last.doc.Scope, written, save.Sum, last.version)
	next.text, save.Reported = text, err == nil
	return next, err
}

// erase writes three versions that share most of their bytes, and erases in turn the first, the second, the last and all.
func (t *typist) erase(ctx context.Context, _ *life) error {
	var versions []item.ID
	d, err := t.begin(ctx)
	for ; err == nil; d, err = t.put(ctx, d.doc, d.retyped()+"More.\n") {
		if versions = append(versions, d.version); len(versions) == 3 {
			break
		}
	}
	if err != nil {
		return err
	}
	request := client.EraseRequest{Doc: d.doc}
	if t.erasures++; t.erasures%4 > 0 {
		versions = slices.Clone(versions[t.erasures%4-1:][:1])
		request.Version = versions[0].String()
	}
	t.journal.Erasing(check.Erasure{Versions: versions})
	erased, err := t.client.Erase(ctx, request)
	if err == nil && !erased.Confirmed {
		err = errors.New("an erasure was neither confirmed nor said to be late")
	}
	t.journal.Erasing(check.Erasure{Versions: versions, Confirmed: err == nil})
	return err
}
