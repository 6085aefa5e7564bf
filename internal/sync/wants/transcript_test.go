package wants_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/wants"
)

var rewrite = flag.Bool("rewrite", false, "write what the table does into the transcripts")

// TestTranscripts plays each file in testdata. A line is a command, a comment, or with an indent what the table does about the command above.
//
//	source NAME [tier=N] [patience=D] [relay=NAME] [usual] [binds] [delayed] [unwell] [busy]   adds a peer, or describes it anew
//	gone NAME
//	hint NAME ID...   need NAME D ID...   parked ID   passed NAME ID   stored ID...
//	plan KB ID...   current KB ID...   live KB ID...   read KB ID...   came ID...   refuse NAME ID...   forget   lost
//	connecting   wait D   overdue NAME
func TestTranscripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no transcripts")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			p := player{t: t, now: start, busy: map[string]bool{}}
			for line := range strings.Lines(string(want)) {
				p.play(line)
			}
			if *rewrite {
				err = os.WriteFile(file, p.out.Bytes(), 0o600)
			} else if p.out.String() != string(want) {
				t.Errorf("the table did this:\n%s", &p.out)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

var start = time.Unix(1e9, 0)

type player struct {
	t          *testing.T
	table      wants.Table[string]
	now        time.Time
	sources    []wants.Source[string]
	busy       map[string]bool
	connecting bool
	out        bytes.Buffer
}

func idOf(name string) (id item.ID) {
	copy(id[:], name)
	return id
}

func names(ids []item.ID) string {
	var list []string
	for _, id := range ids {
		list = append(list, string(bytes.TrimRight(id[:], "\x00")))
	}
	return strings.Join(list, " ")
}

func (p *player) say(format string, args ...any) {
	fmt.Fprintf(&p.out, "    %v: %s\n", p.now.Sub(start), fmt.Sprintf(format, args...))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (p *player) play(line string) {
	if strings.HasPrefix(line, " ") {
		return
	}
	p.out.WriteString(line)
	words := strings.Fields(line)
	if len(words) == 0 || words[0] == "#" {
		return
	}
	until := p.now
	if words[0] == "wait" {
		until = until.Add(must(time.ParseDuration(words[1])))
	} else if !p.describe(words[0], words[1:]) && !p.aboutItems(words[0], words[1:]) && !p.aboutBlobs(words[0], words[1:]) {
		p.t.Fatalf("unknown command %q", line)
	}
	for next := p.table.Next(); !next.IsZero() && !next.After(until); next = p.table.Next() {
		p.now = next
		p.ask()
	}
	p.now = until
}

func (p *player) describe(verb string, args []string) bool {
	switch verb {
	case "connecting":
		p.connecting = true
	case "gone":
		p.sources = slices.DeleteFunc(p.sources, func(s wants.Source[string]) bool { return s.Peer == args[0] })
	case "source":
		has := func(word string) bool { return slices.Contains(args, word) }
		s := wants.Source[string]{Peer: args[0], Well: !has("unwell"), Usual: has("usual"), Binds: has("binds"), Delayed: has("delayed"), Placing: has("placing"),
			RoundTrip: 40 * time.Millisecond, Holds: func(authority.ScopeID) bool { return true }}
		for _, arg := range args {
			switch key, value, _ := strings.Cut(arg, "="); key {
			case "tier":
				s.Tier = must(strconv.Atoi(value))
			case "relay":
				s.Relay = value
			case "patience":
				s.Patience = must(time.ParseDuration(value))
			}
		}
		p.busy[s.Peer] = has("busy")
		if i := slices.IndexFunc(p.sources, func(old wants.Source[string]) bool { return old.Peer == s.Peer }); i >= 0 {
			if s.Received = p.sources[i].Received; p.sources[i].Relay != "" && s.Relay != p.sources[i].Relay {
				p.table.Remind(p.now, s.Peer)
			}
			p.sources[i] = s
		} else {
			p.sources = append(p.sources, s)
		}
	default:
		return false
	}
	return true
}

func (p *player) aboutItems(verb string, args []string) bool {
	switch verb {
	case "hint":
		for _, name := range args[1:] {
			p.table.Hint(p.now, idOf(name), args[0], false)
		}
	case "need":
		for _, name := range args[2:] {
			p.table.Need(p.now, idOf(name), args[0], p.now.Add(must(time.ParseDuration(args[1]))))
		}
	case "passed":
		p.table.Pass(idOf(args[1]), args[0])
		p.table.Remove(idOf(args[1]))
	case "parked":
		p.table.Parked(idOf(args[0]))
	case "stored":
		for _, name := range args {
			if asked := p.table.Remove(idOf(name)).Asked; len(asked) > 0 {
				p.say("%s had been asked of %v", name, asked)
			}
		}
	case "overdue":
		p.say("overdue %v, and something hinted is missing %v", p.table.Overdue(args[0]), p.table.Hinted())
	default:
		return false
	}
	return true
}

func (p *player) aboutBlobs(verb string, args []string) bool {
	sized := func() (list []wants.Blobs) {
		for _, name := range args[1:] {
			list = append(list, wants.Blobs{ID: idOf(name), Size: must(strconv.Atoi(args[0])) << 10})
		}
		return list
	}
	switch verb {
	case "plan":
		p.table.Plan(p.now, sized())
	case "current", "live", "read":
		for _, b := range sized() {
			p.table.Want(p.now, b, map[string]wants.Urgency{"current": wants.Current, "live": wants.Live, "read": wants.Read}[verb])
		}
	case "came":
		for _, name := range args {
			p.table.Came(p.now, idOf(name))
		}
	case "refuse":
		for _, name := range args[1:] {
			p.table.Refused(p.now, args[0], []item.ID{idOf(name)})
		}
	case "lost":
		p.table.Lost(p.now, authority.ScopeID{})
	case "forget":
		p.table.Forget()
	default:
		return false
	}
	return true
}

func (p *player) ask() {
	for i, s := range p.sources {
		if p.busy[s.Peer] {
			p.sources[i].Received += 10_000
		}
	}
	r := p.table.Ask(p.now, p.sources, p.connecting)
	for _, peer := range r.Silent {
		p.say("%s is silent", peer)
	}
	for _, peer := range slices.Sorted(maps.Keys(r.Missed)) {
		p.say("what %s hinted at has not come", peer)
	}
	for _, q := range r.Items {
		p.say("ask %s for %s", q.To, names(q.IDs))
	}
	for _, q := range r.Recalled {
		p.say("%s need not send %s", q.To, names(q.IDs))
	}
	for _, q := range r.Blobs {
		how := []string{"backlog", "current", "live", "read"}[q.Urgency]
		if q.Again {
			how += ", raised"
		}
		p.say("ask %s for the blobs of %s (%s)", q.To, names(q.IDs), how)
	}
	switch {
	case r.Late:
		p.say("a reader is told that it is late")
	case r.Unread:
		p.say("a reader is given up")
	case r.Unsupplied:
		p.say("some blobs are dropped")
	}
	if r.OverdueChanged {
		p.say("what is overdue has changed")
	}
}
