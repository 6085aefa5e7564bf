//go:build unix

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/tools/slow"
)

var (
	newsroomSeed = flag.Uint64("seed", 1, "TestNewsroomUnderFaults: fixes each person's choices and the faults, but not their timing")
	newsroomFor  = flag.Duration("faults-for", 18*time.Second, "TestNewsroomUnderFaults: how long new faults keep coming")
)

// The names are searched for on hosts, so they are too long to occur in ciphertext by chance.
const (
	paper     = "Tidepaper"
	inquiry   = paper + "/Harbourinquiry"
	tips      = "Quiettips"
	typedDoc  = "Typedstory.md"  // only web pages write it
	mixedDoc  = "Sharedstory.md" // web pages and a folder do
	logFile   = "Daybookfile.txt"
	publicDoc = paper + ":Frontpage.md"
	desks     = 5
)

func desk(i int) string { return fmt.Sprint(paper, "/Guestdesk", i) }

// newsroom is the people and machines of one run.
type newsroom struct {
	record
	t        *testing.T
	hosts    []*peer
	gateways []string
	// The editor owns the paper, and has a laptop. Of the reporters and the typists, the first are in the inquiry.
	editor, laptop, leaver, stranger, source *peer
	reporters, typists, guests               []*peer

	folders     []folder
	publication client.Published
	sourceLink  string
	proxy       *socksProxy
	// removed is set once every host knows that the leaver and the laptop are out.
	removed atomic.Bool
	// healed is set after the last fault.
	healed atomic.Bool
}

// folder is a synced folder.
type folder struct {
	of         *peer
	scope, dir string
}

// TestNewsroomUnderFaults has people use every way in at once while peers are
// killed, frozen and wiped, and checks what they sent and got back against the promises.
func TestNewsroomUnderFaults(t *testing.T) {
	slow.Test(t)
	n := openNewsroom(t)
	t.Logf("seed %d", *newsroomSeed)
	t.Cleanup(func() {
		if t.Failed() {
			n.keep("record.txt", n.String())
		}
	})

	var working sync.WaitGroup
	for i, job := range n.jobs() {
		working.Go(func() {
			random := rand.New(rand.NewPCG(*newsroomSeed, uint64(i+1)))
			for !n.healed.Load() {
				job.step(random)
				time.Sleep(between(random, 0, 2*job.pace))
			}
			job.step(random) // so that no check is left without a case
		})
	}
	random := rand.New(rand.NewPCG(*newsroomSeed, 0))
	removal := between(random, *newsroomFor/5, *newsroomFor/2)
	working.Go(func() {
		time.Sleep(removal)
		n.remove()
	})
	n.injectFaults(random)
	n.healed.Store(true)
	working.Wait()
	n.check()
}

// keep writes evidence of a failure, which go test -artifacts leaves in place.
func (n *newsroom) keep(name, text string) {
	must(n.t, os.WriteFile(filepath.Join(n.t.ArtifactDir(), name), []byte(text), 0o600))
}

// histories lists every version of the documents that several people write.
func (n *newsroom) histories() string {
	var text strings.Builder
	for _, scope := range []string{paper, inquiry} {
		for _, path := range []string{typedDoc, mixedDoc, logFile} {
			doc := client.Doc{Scope: scope, Path: path}
			versions, _ := n.editor.Client.Log(n.t.Context(), doc) // as much as can be had
			for _, v := range slices.Backward(versions) {
				content, _ := n.editor.Client.ReadAll(n.t.Context(), doc, v.Version)
				fmt.Fprintf(&text, "%s:%s %s %s %.8s %.8s %q\n", scope, path, v.Time.Format(clock), v.AuthorName, v.Version, v.Parents, content)
			}
		}
	}
	return text.String()
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)+1))
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// staff are those who stay in the paper to the end.
func (n *newsroom) staff() []*peer { return slices.Concat([]*peer{n.editor}, n.reporters, n.typists) }

// readers are the peers that may read a scope at the start.
func (n *newsroom) readers(scope string) []*peer {
	switch scope {
	case paper:
		return append(n.staff(), n.laptop, n.leaver)
	case inquiry:
		return []*peer{n.editor, n.laptop, n.reporters[0], n.typists[0], n.leaver}
	case tips:
		return []*peer{n.source, n.reporters[0]}
	default: // which guest gets a desk is checked apart
		return append([]*peer{n.editor, n.laptop}, n.guests...)
	}
}

// running are the peers that have a process of their own.
func (n *newsroom) running() []*peer {
	return slices.Concat(n.hosts, n.staff(), n.guests, []*peer{n.laptop, n.leaver, n.stranger})
}

func openNewsroom(t *testing.T) *newsroom {
	hosts, people := network(t, 3, 10)
	n := &newsroom{t: t, hosts: hosts, editor: people[0], leaver: people[1], stranger: people[2],
		reporters: people[3:5], typists: people[5:7], guests: people[7:], source: emptyHome(t, "source")}
	n.audience = map[string][]*peer{}
	routes := map[string]string{}
	for _, host := range hosts {
		address, err := cluster.FreeAddress()
		must(t, err)
		stop(host)
		must(t, host.Start(t.Context(), "--gateway", address))
		n.gateways, routes[host.Address] = append(n.gateways, address), host.Address
	}
	n.proxy = startProxy(t, routes)
	onAllHosts := []string{"--host", hosts[0].Card, "--host", hosts[1].Card, "--host", hosts[2].Card}

	n.editor.run(append([]string{"space", "create", paper}, onAllHosts...)...)
	n.editor.run("group", "create", inquiry)
	n.laptop = n.editor.link("laptop")
	for i := range desks {
		n.editor.run("group", "create", desk(i))
		n.put(n.editor, desk(i)+":welcome.md", n.word(n.readers(desk(i))), client.Replicated, patience)
	}
	const outline = "# Outline\n\nFirst part. end0\n\nSecond part. end1\n\nAdded later:\n"
	for _, scope := range []string{paper, inquiry} {
		members := slices.DeleteFunc(n.readers(scope), func(p *peer) bool { return p == n.editor || p == n.laptop })
		for _, p := range members {
			n.editor.grant(p, scope, client.Write)
		}
		for _, path := range []string{typedDoc, mixedDoc, logFile} {
			n.editor.put(scope+":"+path, outline, client.Replicated)
		}
		for _, p := range n.readers(scope) {
			for _, path := range []string{typedDoc, mixedDoc, logFile} {
				p.reads(scope+":"+path, outline)
			}
			if !slices.Contains(n.typists, p) && p != n.laptop {
				n.folders = append(n.folders, folder{p, scope, filepath.Dir(p.syncs(scope, logFile).path)})
			}
		}
	}
	eventually(t, func() error {
		for _, f := range n.folders {
			if got := len(f.files()); got != 3 {
				return fmt.Errorf("%s's folder has %d files", f.of.Name, got)
			}
		}
		return nil
	})

	n.publication = decode[client.Published](t, n.publish("Edition 0\n", patience).got.stdout)
	n.sourceLink = ask[client.Invitation](n.reporters[0], append([]string{"source", "invite", "--yes", tips}, onAllHosts...)...).Link
	n.reporters[0].put(tips+":hello.md", "Send what you have.", client.Replicated)
	return n
}
