package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

// wordplay is a story in which each word is unique, and begins with the name of the paragraph that it was written in.
type wordplay struct {
	*desk
	random       *rand.Rand
	doc          vault.Doc
	written, cut []string
}

const refrain = "He did not."

func (y *wordplay) word(paragraph string) string {
	y.written = append(y.written, fmt.Sprintf("%sx%d", paragraph, len(y.written)))
	return y.written[len(y.written)-1]
}

func (y *wordplay) paragraph() string {
	name := fmt.Sprint("p", len(y.written))
	return strings.Join([]string{name, y.word(name), y.word(name), y.word(name), y.word(name), refrain}, " ")
}

func (y *wordplay) read(by *peer, resource item.ResourceID) (string, item.ID) {
	r, err := by.vault.Open(y.doc.Scope, resource, item.ID{})
	y.w.must(err)
	text, err := io.ReadAll(r)
	y.w.must(err)
	return string(text), r.Entry.Version
}

// edit adds a word or a paragraph, cuts a word, or moves a paragraph.
func (y *wordplay) edit(by *peer) {
	text, base := y.read(by, y.doc.Resource)
	paragraphs, random := strings.Split(strings.TrimSpace(text), "\n\n"), y.random
	i := random.IntN(len(paragraphs))
	words := strings.Fields(strings.TrimSuffix(paragraphs[i], refrain))
	switch act := random.IntN(6); {
	case act < 2 && len(words) > 2:
		at := 1 + random.IntN(len(words)-1)
		y.cut = append(y.cut, words[at])
		paragraphs[i] = strings.Join(append(slices.Delete(words, at, at+1), refrain), " ")
	case act < 4:
		paragraphs[i] = strings.Join(append(words, y.word(words[0]), refrain), " ")
	case act == 4:
		paragraphs = slices.Insert(paragraphs, i, y.paragraph())
	default:
		moved := paragraphs[i]
		paragraphs = slices.Insert(slices.Delete(paragraphs, i, i+1), random.IntN(len(paragraphs)), moved)
	}
	w := vault.Write{Resource: y.doc.Resource, Parents: []item.ID{base}}
	_, err := by.vault.Put(y.w.t.Context(), y.doc.Scope, w, strings.NewReader(strings.Join(paragraphs, "\n\n")+"\n"))
	y.w.must(err)
	by.settle()
}

func (y *wordplay) join(by *peer) {
	s := resolve.Settler{Node: by.node, Vault: by.vault, Device: by.id}
	if heads := s.Heads(y.doc.Scope, y.doc.Resource); len(heads) > 1 {
		y.w.must(s.Join(y.w.t.Context(), y.doc.Scope, y.doc.Resource, heads))
		by.settle()
	}
}

func (y *wordplay) check(t *testing.T) {
	story, _ := y.read(y.owner, y.doc.Resource)
	found := map[string]bool{}
	for line := range strings.Lines(story) {
		var paragraph string // A clash may have blanked its name, and then the first word has it.
		for word := range strings.FieldsSeq(line) {
			home, _, _ := strings.Cut(word, "x")
			if paragraph == "" && strings.HasPrefix(word, "p") {
				paragraph = home
			}
			if slices.Contains(y.written, word) && (found[word] || slices.Contains(y.cut, word) || home != paragraph) {
				t.Errorf("%s was cut, is there twice, or is in another paragraph:\n%s", word, story)
			}
			found[word] = true
		}
	}
	listing, err := y.owner.vault.List(y.doc.Scope)
	y.w.must(err)
	for _, entry := range listing.Entries {
		text, _ := y.read(y.owner, entry.Resource)
		for word := range strings.FieldsSeq(text) {
			found[word] = true
		}
	}
	for _, word := range y.written {
		if !found[word] && !slices.Contains(y.cut, word) {
			t.Errorf("%s is neither in the story nor in a conflict copy", word)
		}
	}
}

func TestEveryWordEndsUpWhereItWasWrittenUnlessItWasCut(t *testing.T) {
	slow.Test(t)
	for seed := range 64 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			y := &wordplay{desk: newDesk(t, 1), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			first, err := y.tryPut(y.ann, y.root, "story.md", []byte(strings.Join([]string{y.paragraph(), y.paragraph(), y.paragraph(), y.paragraph(), y.paragraph()}, "\n\n")+"\n"))
			y.w.must(err)
			y.doc = vault.Doc{Scope: first.entry.Scope, Resource: first.entry.Resource}
			y.converge(5 * time.Second)
			writers := []*peer{y.ann, y.bert, y.admin, y.owner}
			anyone := func() *peer { return writers[y.random.IntN(len(writers))] }
			for range 6 {
				y.w.net.split(anyone(), anyone())
				for range 4 {
					y.edit(anyone())
					y.w.run(time.Duration(y.random.IntN(2)) * time.Second)
				}
				y.join(anyone())
				y.w.net.heal()
				y.w.run(time.Duration(y.random.IntN(2)) * 20 * time.Second)
			}
			y.converge(time.Minute)
			y.join(anyone())
			y.converge(time.Minute)
			y.check(t)
		})
	}
}
