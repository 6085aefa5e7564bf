//go:build unix

package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/client"
)

// wordPattern matches the words of which all private text and file names are made.
var wordPattern = regexp.MustCompile(`hush[0-9]{6}x`)

// clock is how evidence shows a time.
const clock = "04:05.000"

// kind says what an exchange was for, and so which promises it bears on.
type kind string

const (
	kindPut     kind = "put"     // sent is a document's content
	kindSave    kind = "save"    // sent is a word that a file in a folder gained
	kindDelete  kind = "delete"  // sent is the text of a file that was deleted
	kindType    kind = "type"    // sent is a word typed in the web app, and got the page's text
	kindGet     kind = "get"     // got is a document's content
	kindFetch   kind = "fetch"   // target is a blob that the asker may not hold
	kindBlobs   kind = "blobs"   // got lists the blobs that a peer holds
	kindJoin    kind = "join"    // target is the scope of an invitation
	kindTip     kind = "tip"     // sent is a source's file
	kindPublish kind = "publish" // sent is the public text, or nothing for a withdrawal
	kindFollow  kind = "follow"
	kindGateway kind = "gateway" // target is a resource, and code the HTTP status
	kindWipe    kind = "wipe"
	kindOutage  kind = "outage" // the peer was killed or frozen
	kindOther   kind = "other"
)

// exchange is what one client sent and got back.
type exchange struct {
	kind       kind
	who        *peer
	target     string
	sent       string
	start, end time.Time
	got        outcome
	// written is the answer to a write, and its State the state that was reported.
	written client.Written
}

func (e *exchange) ok() bool { return e.got.code == 0 }

func (e *exchange) String() string {
	return fmt.Sprintf("%s-%s %s %s %s sent %.80q got %d %s %.200q %.200q", e.start.Format(clock), e.end.Format(clock),
		e.who.Name, e.kind, e.target, e.sent, e.got.code, e.written.State, e.got.stdout, e.got.stderr)
}

// record is the evidence of a run.
type record struct {
	mu        sync.Mutex
	exchanges []*exchange
	// audience has, for each word, the peers that may ever see it.
	audience map[string][]*peer
}

// word returns a new word, which only the audience may see.
func (r *record) word(audience []*peer) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	word := fmt.Sprintf("hush%06dx", len(r.audience))
	r.audience[word] = audience
	return word
}

// hiddenFrom returns the words in text that p may not see.
func (r *record) hiddenFrom(p *peer, text string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(wordPattern.FindAllString(text, -1), func(word string) bool { return slices.Contains(r.audience[word], p) })
}

// note times do, which fills in the answer, and keeps the exchange.
func (r *record) note(e exchange, do func(*exchange)) *exchange {
	e.start = time.Now()
	do(&e)
	e.end = time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.exchanges = append(r.exchanges, &e)
	return &e
}

// all returns the exchanges of some kinds, or of every kind, in the order in which they ended.
func (r *record) all(kinds ...kind) []*exchange {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.exchanges), func(e *exchange) bool { return len(kinds) > 0 && !slices.Contains(kinds, e.kind) })
}

// wiped reports whether p was without its store at some time from one moment to another.
func (r *record) wiped(p *peer, from, to time.Time) bool {
	return slices.ContainsFunc(r.all(kindWipe), func(e *exchange) bool { return e.who == p && e.end.After(from) && e.start.Before(to) })
}

// uptime returns for how long p was neither killed nor frozen from one moment to another.
func (r *record) uptime(p *peer, from, to time.Time) time.Duration {
	span := to.Sub(from)
	up := span
	for _, e := range r.all(kindOutage) {
		if e.who == p {
			up -= max(0, min(e.end.Sub(from), span)-max(e.start.Sub(from), 0))
		}
	}
	return up
}

func (r *record) String() string {
	var text strings.Builder
	for _, e := range r.all() {
		fmt.Fprintln(&text, e)
	}
	return text.String()
}
