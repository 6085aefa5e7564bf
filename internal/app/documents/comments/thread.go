package comments

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// act is what a remark does. One that a reader does not know is ignored.
type act uint8

const (
	says act = iota + 1
	resolves
	reopens
	// pins only gives a thread another pin.
	pins
	// accepts and declines end a suggestion, and resolve its thread.
	accepts
	declines
)

// entry is the data of a remark.
type entry struct {
	Act act `cbor:"1,keyasint"`
	// Thread is the remark that began it, and zero in that one.
	Thread item.ID `cbor:"2,keyasint,omitzero"`
	Text   string  `cbor:"3,keyasint,omitempty"`
	Pin    *pin    `cbor:"4,keyasint,omitempty"`
	// Turn is one more than that of any remark in the thread that its author had, so that no clock puts an answer before its question.
	Turn uint32 `cbor:"5,keyasint,omitempty"`
	// Settled are the comments and reopenings that a resolver had seen, and the acceptances that were lost by then.
	Settled []item.ID `cbor:"6,keyasint,omitempty"`
	// Edits make a thread's first comment a suggestion.
	Edits []edit `cbor:"7,keyasint,omitempty"`
	// Fits goes with pins, if the thread's suggestion still fitted there.
	Fits bool `cbor:"8,keyasint,omitempty"`
	// Result goes with accepts. It is the version that has the suggested words.
	Result item.ID `cbor:"9,keyasint,omitzero"`
	// Mentions are the people whom Text names after an @, as its author knew them.
	Mentions []identity.PersonID `cbor:"10,keyasint,omitempty"`
	// Was is the remark that it stands for, which was written for the document's old place and never sent.
	Was item.ID `cbor:"11,keyasint,omitzero"`
	// Replaces makes it the redacted wording of another comment.
	Replaces *original `cbor:"12,keyasint,omitempty"`
}

// Words returns the text in a remark's data, and any words that it suggests. One that only resolves or reopens a thread has none.
func Words(data []byte) string { return entryOf(data).words() }

// Said is Words without the suggested ones.
func Said(data []byte) string { return entryOf(data).Text }

// Summary is Words, or for a remark that has none, what it does.
func Summary(data []byte) string {
	e := entryOf(data)
	deeds := map[act]string{says: "suggests a deletion", resolves: "resolves a thread", reopens: "reopens a thread", pins: "keeps a thread's place", accepts: "accepts a suggestion", declines: "declines a suggestion"}
	return cmp.Or(strings.ToValidUTF8(e.words(), ""), "("+cmp.Or(deeds[e.Act], "says nothing")+")")
}

func entryOf(data []byte) (e entry) {
	if codec.Unmarshal(data, &e) != nil {
		return entry{}
	}
	return e
}

func (e entry) words() string {
	words := e.Text
	for _, change := range e.Edits {
		words += "\n" + change.Text
	}
	return strings.TrimSpace(words)
}

type remark struct {
	vault.Remark
	entry
	// standIns are the redacted wordings that are shown in its place, the first of them by redactor.
	standIns []item.ID
	redactor identity.DeviceID
	// lost marks an acceptance whose change a merge has undone.
	lost bool
}

// parse leaves out the remarks that cannot be read, or are malformed.
func parse(remarks []vault.Remark) (all []remark) {
	for _, r := range remarks {
		var e entry
		if !r.Withheld && codec.Unmarshal(r.Data, &e) == nil && len(e.Text) <= maxText && utf8.ValidString(e.Text) {
			all = append(all, remark{Remark: r, entry: e})
		}
	}
	return all
}

// thread is a first comment and all that followed from it, in order.
type thread []remark

// threadsOf depends only on the set of remarks. A thread whose first comment is not among them
// begins with its first reply, unless that comment has been erased, which takes its replies with it.
func threadsOf(all []remark, erased func(item.ID) bool) (threads []thread) {
	slices.SortFunc(all, func(a, b remark) int {
		return cmp.Or(cmp.Compare(a.Turn, b.Turn), a.Written.Compare(b.Written), bytes.Compare(a.ID[:], b.ID[:]))
	})
	place := map[item.ID]int{}
	for _, r := range all {
		if i, begun := place[r.Thread]; begun {
			threads[i] = append(threads[i], r)
		} else if r.Act == says && (r.Thread == item.ID{} || !erased(r.Thread)) {
			place[cmp.Or(r.Thread, r.ID)], threads = len(threads), append(threads, thread{r})
		}
	}
	return threads
}

// home returns the document in whose margin the thread is. For a guest's, that is their copy.
func (t thread) home() locate.Document {
	return locate.Document{Scope: t[0].Scope, Resource: t[0].Subject}
}

// next returns an entry that follows all of the thread.
func (t thread) next(a act) entry {
	turn := t[len(t)-1].Turn
	return entry{Act: a, Thread: cmp.Or(t[0].Thread, t[0].ID), Turn: max(turn, turn+1)}
}

// unsettled returns the comments and reopenings that no resolver has seen. With none, the thread is resolved.
func (t thread) unsettled() (open []item.ID) {
	settled := map[item.ID]bool{}
	for _, r := range t {
		for _, id := range r.Settled {
			settled[id] = settled[id] || r.Act == resolves || r.Act == accepts && !r.lost || r.Act == declines
		}
	}
	for _, r := range t {
		if (r.Act == says || r.Act == reopens) && !settled[r.ID] {
			open = append(open, r.ID)
		}
	}
	return open
}

// pins returns the places that the thread has been given, the latest first.
func (t thread) pins() (list []pin) {
	for _, r := range slices.Backward(t) {
		if r.Pin != nil && t[0].Pin != nil && (r.Act == pins || r.ID == t[0].ID) {
			list = append(list, *r.Pin)
		}
	}
	return list
}
