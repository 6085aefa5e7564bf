package peer_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

var wordSeeds = flag.Int("word-seeds", 4, "how many stories TestEveryWordKeepsItsPlaceThroughAllKindsOfWork plays")

// wordplay is a story in which each word is a unique name, and begins with that of the paragraph that it was written in.
type wordplay struct {
	*testing.T
	random       *rand.Rand
	writers      []*testnet.Peer
	away         map[*testnet.Peer]bool
	written, cut []string
}

const refrain = "He did not."

var wordScopes = []string{"news", "news/desk"}

func newWordplay(t *testing.T, seed int) *wordplay {
	y := &wordplay{T: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), away: map[*testnet.Peer]bool{}}
	host := testnet.Community(t, 1)[0]
	for i := range 3 + seed%3 {
		y.writers = append(y.writers, testnet.Device(t, fmt.Sprint("Writer ", i), host))
	}
	newSpace(t, y.admin(), "news", host)
	must(y.admin().CreateGroup(t.Context(), "news/desk"))(t)
	text := strings.Join([]string{y.paragraph(), y.paragraph(), y.paragraph(), y.paragraph(), y.paragraph(), y.paragraph()}, "\n\n") + "\n"
	y.admin().Write("news:story.md", text, client.Saved)
	for _, p := range y.writers[1:] {
		for _, scope := range wordScopes {
			y.admin().Share(p, scope, client.Write)
		}
		p.AwaitText("news:story.md", text)
	}
	return y
}

func (y *wordplay) admin() *testnet.Peer  { return y.writers[0] }
func (y *wordplay) anyone() *testnet.Peer { return y.writers[y.random.IntN(len(y.writers))] }

func (y *wordplay) word(paragraph string) string {
	y.written = append(y.written, fmt.Sprintf("%sx%dz", paragraph, len(y.written)))
	return y.written[len(y.written)-1]
}

func (y *wordplay) paragraph() string {
	name := fmt.Sprint("P", len(y.written))
	return strings.Join([]string{"Ask", y.word(name), y.word(name), y.word(name), y.word(name), refrain}, " ")
}

func homeOf(word string) string {
	home, _, _ := strings.Cut(word, "x")
	return home
}

func (y *wordplay) wordsIn(text string) []string {
	return slices.DeleteFunc(strings.Fields(text), func(word string) bool { return !slices.Contains(y.written, word) })
}

// listing returns what a peer lists in both scopes.
func (y *wordplay) listing(p *testnet.Peer) (stories, copies []client.Document, _ error) {
	for _, scope := range wordScopes {
		docs, err := p.List(y.Context(), scope, client.ListOptions{})
		if err != nil {
			return nil, nil, err
		}
		for _, doc := range docs {
			if vault.IsConflictName(doc.Path) {
				copies = append(copies, doc)
			} else {
				stories = append(stories, doc)
			}
		}
	}
	return stories, copies, nil
}

// read returns the story as a peer has it.
func (y *wordplay) read(p *testnet.Peer) (doc client.Doc, version, text string) {
	testnet.Eventually(y.T, p.Self.Name+" to read the story", func() error {
		stories, _, err := y.listing(p)
		if len(stories) != 1 {
			return fmt.Errorf("there are %d: %w", len(stories), err)
		}
		doc = client.Doc{Scope: stories[0].Scope, Resource: stories[0].Resource}
		content, err := p.Get(y.Context(), doc, "")
		if err != nil {
			return err
		}
		version, text = content.Version, string(must(io.ReadAll(content))(y.T))
		return content.Close()
	})
	return doc, version, text
}

// edited adds a word or a paragraph, cuts a word, or moves a paragraph.
func (y *wordplay) edited(text string) string {
	paragraphs := strings.Split(strings.TrimSpace(text), "\n\n")
	i := y.random.IntN(len(paragraphs))
	switch act, words := y.random.IntN(6), y.wordsIn(paragraphs[i]); {
	case act < 2 && len(words) > 2:
		y.cut = append(y.cut, words[y.random.IntN(len(words))])
		paragraphs[i] = strings.Replace(paragraphs[i], y.cut[len(y.cut)-1]+" ", "", 1)
	case act < 4 && len(words) > 0:
		paragraphs[i] = strings.Replace(paragraphs[i], words[0], words[0]+" "+y.word(homeOf(words[0])), 1)
	case act == 4:
		paragraphs = slices.Insert(paragraphs, i, y.paragraph())
	default:
		moved := paragraphs[i]
		paragraphs = slices.Insert(slices.Delete(paragraphs, i, i+1), y.random.IntN(len(paragraphs)), moved)
	}
	return strings.Join(paragraphs, "\n\n") + "\n"
}

func (y *wordplay) put(p *testnet.Peer) {
	doc, base, text := y.read(p)
	text = y.edited(text)
	written := must(p.Put(y.Context(), doc, strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: base, Fork: true, Consent: agreed.Consent}))(y.T)
	y.Logf("%s puts %.6s on %.6s: %q", p.Self.Name, written.Version, base, text)
}

// typeOn makes enough saves for a thinning.
func (y *wordplay) typeOn(p *testnet.Peer) {
	doc, origin, text := y.read(p)
	base, last := origin, y.wordsIn(text)[0]
	for range vault.LeastThinned {
		text = strings.Replace(text, last, last+" "+y.word(homeOf(last)), 1)
		base = must(p.SaveTyped(y.Context(), client.TypedSave{Doc: doc, Base: []string{base}, Origin: origin, Whole: true, Text: text, Update: []byte("keys"), Since: time.Now()}))(y.T).Version
	}
	y.Logf("%s types %.6s on %.6s: %q", p.Self.Name, base, origin, text)
}

// suggest has a writer suggest another word for one, and accept that after an edit of their own.
func (y *wordplay) suggest(p *testnet.Peer) {
	doc, _, text := y.read(p)
	words := y.wordsIn(text)
	old := words[y.random.IntN(len(words))]
	with := y.word(homeOf(old))
	thread, err := p.Comment(y.Context(), client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: old}, Replacement: &with, Wait: client.Local})
	if y.put(p); err == nil {
		_, err = p.DecideSuggestion(y.Context(), client.DecideRequest{Doc: doc, Thread: thread.ID, Accept: true, Wait: client.Local})
	}
	switch y.Logf("%s accepts %s for %s: %v", p.Self.Name, with, old, err); {
	case err == nil:
		y.cut = append(y.cut, old)
	case client.CodeOf(err) == client.CodeConflict: // It no longer fits.
		y.cut = append(y.cut, with)
	default:
		y.Fatal(err)
	}
}

func (y *wordplay) setAway(p *testnet.Peer, away bool) {
	if y.away[p] != away {
		p.Stop()
		if y.away[p], p.Config.Network = away, nil; away {
			p.Config.Network = unplugged{}
		}
		p.Start()
		y.Logf("%s is away: %v", p.Self.Name, away)
	}
}

// agree waits until all have sent their work, and list the same single version.
func (y *wordplay) agree() {
	// How often it asks depends on timing, so it does not draw from the play's own source.
	settlers := rand.New(rand.NewPCG(uint64(len(y.cut)), 1))
	testnet.Eventually(y.T, "all to agree", func() error {
		versions := map[string]bool{}
		for _, p := range y.writers {
			status := must(p.Status(y.Context()))(y.T)
			stories, copies, err := y.listing(p)
			if len(stories) != 1 || status.Spaces[0].Unsaved > 0 || status.Spaces[0].State != client.InSync {
				return fmt.Errorf("%s lists %+v with %+v: %w", p.Self.Name, stories, status.Spaces[0], err)
			} else if len(stories[0].Concurrent) > 0 {
				_, err := y.writers[settlers.IntN(len(y.writers))].Settle(y.Context(), client.Doc{Scope: stories[0].Scope, Resource: stories[0].Resource}, local)
				return fmt.Errorf("it had several heads: %w", err)
			}
			versions[fmt.Sprint(stories[0].Version, len(copies), len(y.waiting(p)))] = true
		}
		if len(versions) > 1 {
			return fmt.Errorf("they have %v", versions)
		}
		return nil
	})
}

func (y *wordplay) waiting(p *testnet.Peer) (versions []client.Version) {
	for _, scope := range wordScopes {
		versions = append(versions, must(p.SetAside(y.Context(), scope))(y.T)...)
	}
	return versions
}

// spell sends some writers away. Meanwhile the admin thins or erases the version that they took along, or moves the story, and everyone works on.
func (y *wordplay) spell() {
	admin, kind := y.admin(), y.random.IntN(4)
	if kind == 0 {
		y.typeOn(admin)
	}
	y.agree()
	for range 2 {
		y.setAway(y.writers[1+y.random.IntN(len(y.writers)-1)], true)
	}
	switch doc, shared, _ := y.read(admin); kind {
	case 0:
		y.typeOn(admin)
		until(y.T, "the thinning", func() bool {
			_ = admin.Running.Retention.Sweep(y.Context(), time.Now().Add(2*time.Hour)) // It is tried again.
			log := must(admin.Log(y.Context(), doc))(y.T)
			return slices.ContainsFunc(log, func(v client.Version) bool { return v.Current && v.AfterGap })
		})
	case 1:
		y.put(admin)
		must(admin.Erase(y.Context(), client.EraseRequest{Doc: doc, Version: shared}))(y.T)
		y.Logf("%.6s is erased", shared)
	case 2:
		from := slices.IndexFunc(wordScopes, func(scope string) bool {
			_, err := admin.Stat(y.Context(), testnet.Doc(scope+":story.md"))
			return err == nil
		})
		moved := must(admin.Move(y.Context(), doc, testnet.Doc(wordScopes[1-from]+":story.md"), agreed))(y.T)
		y.Logf("it is moved to %s", wordScopes[1-from])
		for _, p := range y.writers {
			until(y.T, "the move to arrive", func() bool { now, _, _ := y.read(p); return y.away[p] || now.Resource == moved.Resource })
		}
	}
	for range 4 {
		y.put(y.anyone())
	}
	y.suggest(y.anyone())
	for _, p := range y.writers {
		y.setAway(p, false)
	}
	testnet.Eventually(y.T, "each word to be in its place", func() error { y.agree(); return y.check() })
}

func (y *wordplay) check() error {
	_, _, story := y.read(y.admin())
	found := map[string]bool{}
	for line := range strings.Lines(story) {
		words := y.wordsIn(line)
		for _, word := range words {
			if found[word] || slices.Contains(y.cut, word) || homeOf(word) != homeOf(words[0]) {
				return fmt.Errorf("%s was cut, is there twice, or is in another paragraph: %q", word, story)
			}
			found[word] = true
		}
	}
	_, copies, err := y.listing(y.admin())
	others := y.waiting(y.admin())
	for _, doc := range copies {
		others = append(others, client.Version{Scope: doc.Scope, Resource: doc.Resource, Version: doc.Version})
	}
	for _, v := range others {
		text, _ := y.admin().ReadAll(y.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version) // What cannot be read has no words.
		story += string(text)
	}
	for _, word := range y.written {
		if !strings.Contains(story, word) && !slices.Contains(y.cut, word) {
			return fmt.Errorf("%s is not in the story, in a conflict copy or under review", word)
		}
	}
	return err
}

func TestEveryWordKeepsItsPlaceThroughAllKindsOfWork(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range *wordSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			y := newWordplay(t, seed)
			for range 4 {
				y.spell()
			}
		})
	}
}
