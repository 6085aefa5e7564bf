//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/client"
)

// verdict gathers what one check examined.
type verdict struct {
	cases      int
	violations []error
}

func (v *verdict) expect(held bool, format string, args ...any) {
	if v.cases++; !held {
		v.violations = append(v.violations, fmt.Errorf(format, args...))
	}
}

func (v *verdict) err() error {
	if v.cases == 0 {
		return errors.New("it had no case to examine")
	}
	if len(v.violations) > 0 {
		return fmt.Errorf("%d of %d cases fail:\n%w", len(v.violations), v.cases, errors.Join(v.violations[:min(5, len(v.violations))]...))
	}
	return nil
}

type promise struct {
	name  string
	check func(*verdict)
}

// check judges the run. The promises about the final state must all hold at once, within the time to converge.
func (n *newsroom) check() {
	var passed []string
	judge := func(promises ...promise) error {
		var broken []error
		var counts []string
		for _, p := range promises {
			var v verdict
			if p.check(&v); v.err() != nil {
				broken = append(broken, fmt.Errorf("%s: %w", p.name, v.err()))
			}
			counts = append(counts, fmt.Sprint(p.name, " ", v.cases))
		}
		if len(broken) == 0 {
			passed = append(passed, counts...)
		}
		return errors.Join(broken...)
	}
	n.lastAttempts()
	n.within(func() error {
		return judge(promise{"folders-converge", n.foldersConverge}, promise{"no-text-lost", n.noTextLost},
			promise{"saved-writes-stay", n.savedWritesStay}, promise{"exact-holdings", n.exactHoldings},
			promise{"one-invitation-one-person", n.invitationsAdmitOne}, promise{"last-edition", n.lastEditionIsServed})
	})
	if n.t.Failed() {
		n.keep("histories.txt", n.histories())
	}
	if err := judge(promise{"nothing-to-outsiders", n.nothingReachesOutsiders}, promise{"intact-reads", n.readsAreIntact},
		promise{"only-public-bytes", n.onlyPublicBytes}, promise{"no-plaintext-at-rest", n.homesKeepNoSecret}); err != nil {
		n.t.Error(err)
	}
	n.t.Logf("%d exchanges, %d wipes; cases: %s", len(n.all()), len(n.all(kindWipe)), strings.Join(passed, ", "))
}

// lastAttempts has the removed ask for something newer than their removal, however late that came, and publishes a last edition.
func (n *newsroom) lastAttempts() {
	word := n.word(n.staff())
	put := n.put(n.editor, paper+":notes/"+word+".md", word, client.Replicated, patience)
	last := n.publish("Last edition\n", patience)
	if !put.ok() || last == nil || !last.ok() {
		n.t.Fatalf("with every peer running:\n%v\n%v", put, last)
	}
	for _, p := range []*peer{n.leaver, n.laptop} {
		n.command(exchange{kind: kindGet, who: p, target: put.target}, "get", put.target)
		for _, host := range n.hosts {
			blob := put.written.Blobs[0]
			n.command(exchange{kind: kindFetch, who: p, target: blob}, "fetch", blob, "--from", host.Card, "--resource", put.written.Resource)
		}
	}
}

// files returns a folder's documents. One that changes meanwhile may be left out.
func (f folder) files() map[string]string {
	files := map[string]string{}
	_ = filepath.WalkDir(f.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.Contains(path, ".harborline-") {
			if data, err := os.ReadFile(path); err == nil {
				files[filepath.ToSlash(path[len(f.dir)+1:])] = string(data)
			}
		}
		return nil
	})
	return files
}

// documents returns what p's API gives for a scope.
func (n *newsroom) documents(v *verdict, p *peer, scope string) map[string]string {
	docs, err := p.Client.List(n.t.Context(), scope, client.ListOptions{})
	v.expect(err == nil, "%s cannot list %s: %v", p.Name, scope, err)
	files := map[string]string{}
	for _, doc := range docs {
		data, err := p.Client.ReadAll(n.t.Context(), client.Doc{Scope: scope, Resource: doc.Resource}, "")
		v.expect(err == nil, "%s cannot read %+v: %v", p.Name, doc, err)
		v.expect(len(doc.Concurrent) == 0, "%s's %s:%s has %.8s beside %.8s", p.Name, scope, doc.Path, doc.Concurrent, doc.Version)
		files[doc.Path] = string(data)
	}
	return files
}

// foldersConverge: every folder and every reader's API has the same names and bytes, with no concurrent
// versions left, and the leaver's folders keep only their own last work.
func (n *newsroom) foldersConverge(v *verdict) {
	for _, scope := range []string{paper, inquiry} {
		want := n.documents(v, n.editor, scope)
		compare := func(what string, got map[string]string) {
			var differing []string
			for _, name := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
				if text, ok := got[name]; !ok || text != want[name] {
					differing = append(differing, name)
				}
			}
			v.expect(maps.Equal(got, want), "%s of %s differs from the editor's copy in %.10q", what, scope, differing)
		}
		for _, p := range slices.DeleteFunc(n.readers(scope), n.isRemoved) {
			compare(p.Name+"'s copy", n.documents(v, p, scope))
		}
		for _, f := range n.folders {
			if f.scope == scope && f.of == n.leaver {
				kept := f.files()
				for _, e := range n.lastPuts(n.leaver) {
					if path, here := strings.CutPrefix(e.target, scope+":"); here && kept[path] == e.sent {
						delete(kept, path)
					}
				}
				v.expect(len(kept) == 0, "the leaver's folder keeps %q", slices.Sorted(maps.Keys(kept)))
			} else if f.scope == scope {
				compare(f.of.Name+"'s folder", f.files())
			}
		}
	}
}

// lastMoment is how long a folder may take to learn that its device's own version is saved.
const lastMoment = time.Second

// lastPuts returns the puts that a removed device's folders may keep: those that it did not know to be saved,
// and those of its last moment with access. It had access when its last accepted put began, and time
// for which it was killed or frozen does not count. A put that ended unsaved is saved with the next that is.
func (n *newsroom) lastPuts(p *peer) (last []*exchange) {
	var hadAccess, saved time.Time
	for _, e := range slices.Backward(n.all(kindPut)) {
		if e.who != p {
			continue
		}
		if hadAccess.IsZero() && e.written.Version != "" {
			hadAccess = e.start
		}
		if e.ok() {
			saved = e.end
		}
		if saved.IsZero() || n.uptime(p, saved, hadAccess) < lastMoment {
			last = append(last, e)
		}
	}
	return last
}

// noTextLost: each word that was saved in a folder or typed in a page is in a current document, and in none twice.
// A deletion excuses a word, and so does a wipe of the typist's store before their page showed it as saved.
func (n *newsroom) noTextLost(v *verdict) {
	present := map[string]bool{}
	for _, scope := range []string{paper, inquiry} {
		for path, text := range n.documents(new(verdict), n.editor, scope) {
			words := wordPattern.FindAllString(text, -1)
			slices.Sort(words)
			for i, word := range words {
				v.expect(i == 0 || words[i-1] != word, "%s is twice in %s:%s", word, scope, path)
				present[word] = true
			}
		}
	}
	for _, e := range n.all(kindDelete) {
		for _, word := range wordPattern.FindAllString(e.sent, -1) {
			present[word] = true
		}
	}
	exchanges := n.all(kindSave, kindType)
	for i, e := range exchanges {
		safe := time.Now()
		if j := slices.IndexFunc(exchanges[i:], func(later *exchange) bool {
			return later.who == e.who && later.written.State.Reached(client.Saved) && strings.Contains(later.got.stdout, e.sent)
		}); j >= 0 {
			safe = exchanges[i+j].end
		}
		if e.ok() && (e.kind == kindSave || !n.wiped(e.who, e.start, safe)) {
			v.expect(present[e.sent], "%s is lost: %v", e.sent, e)
		}
	}
}

// savedWritesStay: whatever a command reported as saved is readable. It is current too, unless its author was removed.
func (n *newsroom) savedWritesStay(v *verdict) {
	for _, e := range n.all(kindPut, kindTip) {
		if !e.ok() {
			continue
		}
		reader, version := n.editor, ""
		scope, path, _ := strings.Cut(e.target, ":")
		doc := client.Doc{Scope: scope, Path: path}
		if e.kind == kindTip {
			reader = n.reporters[0]
		} else if n.isRemoved(e.who) {
			doc, version = client.Doc{Scope: scope, Resource: e.written.Resource}, e.written.Version
		}
		got, err := reader.Client.ReadAll(n.t.Context(), doc, version)
		v.expect(err == nil && string(got) == e.sent, "%s reads %.40q (%v) after %v", reader.Name, got, err, e)
	}
	v.expect(slices.ContainsFunc(n.all(kindTip), (*exchange).ok), "no tip got through")
}

// exactHoldings: the hosts hold the same blobs, each reader those of its saved documents, and the removed and the stranger none.
func (n *newsroom) exactHoldings(v *verdict) {
	held := map[*peer][]string{}
	for _, p := range n.running() {
		blobs, err := p.Client.Blobs(n.t.Context())
		v.expect(err == nil, "%s: %v", p.Name, err)
		held[p] = slices.Sorted(slices.Values(blobs))
	}
	for _, host := range n.hosts {
		v.expect(slices.Equal(held[host], held[n.hosts[0]]), "%s holds %d blobs, and %s %d", host.Name, len(held[host]), n.hosts[0].Name, len(held[n.hosts[0]]))
	}
	for _, p := range []*peer{n.leaver, n.laptop, n.stranger} {
		v.expect(len(held[p]) == 0, "%s holds %d blobs", p.Name, len(held[p]))
	}
	for _, e := range n.all(kindPut) {
		scope, _, _ := strings.Cut(e.target, ":")
		for _, p := range append(n.staff(), n.hosts...) {
			if e.ok() {
				_, holds := slices.BinarySearch(held[p], e.written.Blobs[0])
				v.expect(holds == (slices.Contains(n.hosts, p) || slices.Contains(n.readers(scope), p)), "%s holds (%v) %v", p.Name, holds, e)
			}
		}
	}
}

// invitationsAdmitOne: of the guests who raced for a link, exactly one was told so, is granted or reads the desk.
func (n *newsroom) invitationsAdmitOne(v *verdict) {
	for i := range desks {
		joins := slices.DeleteFunc(n.all(kindJoin), func(e *exchange) bool { return e.target != desk(i) || !e.ok() })
		var admitted, reading []string
		for _, guest := range n.guests {
			answer, _ := n.editor.Client.Can(n.t.Context(), guest.Card, client.Read, desk(i)) // no answer admits nobody
			_, err := guest.Client.ReadAll(n.t.Context(), client.Doc{Scope: desk(i), Path: "welcome.md"}, "")
			if err == nil {
				reading = append(reading, guest.Name)
			}
			if err == nil || answer.Allowed || slices.ContainsFunc(joins, func(e *exchange) bool {
				return e.who == guest && !decode[client.Joined](n.t, e.got.stdout).Waiting
			}) {
				admitted = append(admitted, guest.Name)
			}
		}
		// A wipe may take a grant that the editor had just made.
		owed := len(joins) > 0 && !n.wiped(n.editor, joins[0].start, time.Now())
		v.expect(len(admitted) <= 1 && (!owed || len(reading) == 1), "%s admitted %q, and is read by %q, after %v", desk(i), admitted, reading, joins)
	}
}

// lastEditionIsServed: the follower and every gateway end on what was published last.
func (n *newsroom) lastEditionIsServed(v *verdict) {
	editions := n.all(kindPublish)
	last := editions[len(editions)-1].sent
	followed := n.command(exchange{kind: kindFollow, who: n.stranger}, "follow", n.publication.Link)
	v.expect(followed.got.stdout == last, "%v", followed)
	for _, gateway := range n.gateways {
		served := n.browse(gateway, n.publication.Resource)
		v.expect(served.got.stdout == last, "%v", served)
	}
}

// nothingReachesOutsiders: no answer has a word that its asker may not see, no hash gets a blob, and nobody lists one that is not for them.
func (n *newsroom) nothingReachesOutsiders(v *verdict) {
	carries := map[string]*exchange{}
	for _, e := range n.all(kindPut) {
		for _, blob := range e.written.Blobs {
			carries[blob] = e
		}
	}
	for _, e := range n.all() {
		v.expect(len(n.hiddenFrom(e.who, e.got.stdout)) == 0, "a leak: %v", e)
		switch e.kind {
		case kindFetch:
			v.expect(!e.ok() && e.got.stdout == "", "a hash was enough: %v", e)
		case kindBlobs:
			for _, blob := range strings.Fields(e.got.stdout) {
				if put := carries[blob]; put != nil {
					v.expect(len(n.hiddenFrom(e.who, put.sent[:min(len(put.sent), 20)])) == 0, "%s held a blob of %v", e.who.Name, put)
				}
			}
		}
	}
}

// readsAreIntact: a read that succeeds gives the bytes that were written.
func (n *newsroom) readsAreIntact(v *verdict) {
	written := map[string]string{}
	for _, e := range n.all(kindPut) {
		written[e.target] = e.sent
	}
	for _, e := range n.all(kindGet) {
		if e.ok() {
			v.expect(e.got.stdout == written[e.target], "%v", e)
		}
	}
}

// onlyPublicBytes: the gateways and the follower give whole editions and nothing else. Once every host has
// a later edition or a withdrawal, no gateway gives an earlier one, and the follower never goes back.
func (n *newsroom) onlyPublicBytes(v *verdict) {
	editions, newest := n.all(kindPublish), 0
	for _, e := range n.all(kindGateway, kindFollow) {
		if e.kind == kindGateway && e.target != n.publication.Resource {
			v.expect(e.got.code == http.StatusNotFound || e.got == outcome{code: -1, stderr: e.got.stderr}, "a private document: %v", e)
			continue
		}
		if !e.ok() && e.got.code != http.StatusOK {
			continue
		}
		i := slices.IndexFunc(editions, func(p *exchange) bool { return p.sent != "" && p.sent == e.got.stdout && p.start.Before(e.end) })
		v.expect(i >= 0, "never published: %v", e)
		// An edition that was not confirmed may be concurrent with later ones, after a wipe.
		if i < 0 || !editions[i].ok() {
			continue
		}
		if e.kind == kindFollow {
			v.expect(i >= newest, "the follower went back: %v", e)
			newest = i
		} else if j := slices.IndexFunc(editions[i+1:], func(p *exchange) bool { return p.ok() && p.end.Before(e.start) }); j >= 0 {
			v.expect(false, "%v\nafter %v", e, editions[i+1+j])
		}
	}
}

// homesKeepNoSecret: no home has a word that its owner may not see, hosts and the stranger have no name, and the source and the paper know nothing of each other.
func (n *newsroom) homesKeepNoSecret(v *verdict) {
	space := ask[client.Status](n.editor, "status").Spaces[0].Space
	sourceID := ask[client.Identity](n.source, "id")
	stop(n.running()...)
	for _, p := range append(n.running(), n.source) {
		var secrets []string
		if p == n.stranger || p == n.source || slices.Contains(n.hosts, p) {
			secrets = []string{paper, "Harbourinquiry", "Guestdesk", "Filedwork", typedDoc, mixedDoc, logFile, "Second part"}
		}
		if slices.Contains(n.hosts, p) {
			secrets = append(secrets, tips, n.editor.Name, n.reporters[0].Name, n.guests[0].Name)
		}
		for name, content := range readTree(n.t, p.Home) {
			hidden := n.hiddenFrom(p, name+content)
			v.expect(len(hidden) == 0, "%s has %.5q in %s", p.Name, hidden, name)
			for _, secret := range secrets {
				v.expect(!strings.Contains(name+content, secret), "%s has %q in %s", p.Name, secret, name)
			}
		}
	}
	n.source.neverSaw(space, n.editor.Person, n.reporters[0].Address)
	n.stranger.neverSaw(space, n.editor.Person)
	n.editor.neverSaw(sourceID.Person, sourceID.Device)
	for _, target := range n.proxy.targets() {
		v.expect(n.proxy.routes[target] != "", "the source asked for %s, which is not a community peer", target)
	}
}
