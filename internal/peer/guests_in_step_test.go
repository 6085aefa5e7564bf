package peer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

var guestSeeds = flag.Uint64("guest-seeds", 3, "how many seeds TestAGuestsCopyEndsInStepOrIsSaidToBeHeldBack plays, from -first-mix")

// editAtRandom makes one change, as far as the peer can just now.
func editAtRandom(t *testing.T, rng *rand.Rand, p *testnet.Peer, doc client.Doc) (did string, _ error) {
	ctx, opts := t.Context(), client.WriteOptions{Wait: client.Local, Timeout: time.Second, Consent: confirmed.Consent}
	log, err := p.Log(ctx, doc)
	if err != nil || len(log) == 0 {
		return "nothing", err
	}
	switch version := log[rng.IntN(min(len(log), 3))].Version; rng.IntN(12) {
	case 0:
		return "restore", errorOf(p.Restore(ctx, doc, version, opts))
	case 1:
		return "erase", errorOf(p.Erase(ctx, client.EraseRequest{Doc: doc, Version: version, Waiting: client.Waiting{NoWait: true}}))
	}
	now, err := p.Stat(ctx, doc)
	if err != nil {
		return "nothing", err
	}
	text, err := p.ReadAll(ctx, doc, now.Version)
	if err != nil {
		return "nothing", err
	}
	parts, n := strings.Split(strings.TrimSpace(string(text)), "\n\n"), rng.IntN(1e6)
	switch i := rng.IntN(len(parts)); rng.IntN(3) {
	case 0:
		did, parts = "add", append(parts, fmt.Sprintf("Crane c%d was seen by Name%d today.", n, n))
	case 1:
		did, parts[i] = "redact", strings.Replace(parts[i], "by Name", "by one", 1)
	default:
		did, parts[i] = "reword", strings.TrimSuffix(parts[i], ".")+fmt.Sprintf(" w%d.", n)
	}
	opts.Base = now.Version
	return did, errorOf(p.Put(ctx, doc, strings.NewReader(strings.Join(parts, "\n\n")+"\n"), opts))
}

func TestAGuestsCopyEndsInStepOrIsSaidToBeHeldBack(t *testing.T) {
	slow.Test(t)
	for seed := *firstMix; seed < *firstMix+*guestSeeds; seed++ {
		testnet.RunVirtual(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, ctx, rng, story := colleaguesIn(t), t.Context(), rand.New(rand.NewPCG(seed, 0)), testnet.Doc("news:story.md")
			c.ana.Share(c.ben, "news", client.Admin)
			c.begin("Pier p1 was seen by Name1 today.\n\nBerth b2 was seen by Name2 today.\n")
			guest := testnet.Device(t, "Gus", c.host)
			shared := must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: guest.Self.Card, Level: client.Write}))(t)
			must(guest.Join(ctx, shared.Link))(t)
			copied := client.Doc{Scope: shared.Group, Path: "story.md"}
			until(t, "the copy", func() bool { return errorOf(guest.ReadAll(ctx, copied, "")) == nil })
			people := []*testnet.Peer{c.ana, c.ben, c.cat, guest}
			for range 25 {
				if p := people[rng.IntN(len(people))]; rng.IntN(4) == 0 {
					if p.Stop(); p.Config.Network == nil {
						p.Config.Network = unplugged{}
					} else {
						p.Config.Network = nil
					}
					t.Log(p.Self.Name, "restarts offline:", p.Start().Config.Network != nil)
				} else {
					did, err := editAtRandom(t, rng, p, map[bool]client.Doc{false: story, true: copied}[p == guest])
					t.Log(p.Self.Name, did, err)
				}
				time.Sleep(time.Duration(rng.IntN(3)*rng.IntN(1500)) * time.Millisecond)
			}
			for _, p := range people {
				if p.Config.Network != nil {
					p.Stop()
					p.Config.Network = nil
					p.Start()
				}
			}
			time.Sleep(time.Minute)
			ours, err := c.ana.ReadAll(ctx, story, "")
			if client.CodeOf(err) == client.CodeNotFound { // Its only version has been erased.
				return
			}
			theirs, errTheirs := guest.ReadAll(ctx, copied, "")
			if shares := must(c.ana.Shares(ctx, story))(t); len(shares) > 0 && !shares[0].HeldBack && string(ours) != string(theirs) {
				t.Errorf("the team has %q (%v), and the guest %q (%v)", ours, err, theirs, errTheirs)
			}
		})
	}
}
