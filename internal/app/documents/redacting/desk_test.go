package redacting_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

const (
	name  = "Zofia Wojciechowska"
	story = "news:story.md"

	opening = "The port authority paid twice for the same crane.\n\nThe invoices were kept by "
	ending  = ", who works at pier nine.\n\nThe mayor declined to comment.\n"
	named   = opening + name + ending
	blanked = opening + "[...]" + ending
)

var anyway = client.WriteOptions{Wait: client.Saved, Consent: client.Consent{Confirmed: true}}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// desk is a space that Ana owns and Ben writes in.
type desk struct {
	*testing.T
	host, ana, ben *testnet.Peer
	everyone       []*testnet.Peer
}

// atDesk runs a test in virtual time.
func atDesk(t *testing.T, test func(*desk)) {
	testnet.Virtual(t, func(t *testing.T) {
		d := &desk{T: t, host: testnet.Community(t, 1)[0]}
		d.ana, d.ben = d.device("Ana"), d.device("Ben")
		d.space("news")
		test(d)
	})
}

func (d *desk) device(person string) *testnet.Peer {
	d.everyone = append(d.everyone, testnet.Device(d.T, person, d.host))
	return d.everyone[len(d.everyone)-1]
}

func (d *desk) space(called string) {
	must(d.ana.CreateSpace(d.Context(), client.SpaceRequest{Name: called, Hosts: []string{d.host.Self.Card}}))(d)
	d.ana.Write(called+":welcome", "welcome", client.Saved)
	d.ana.Share(d.ben, called, client.Write)
	d.ben.AwaitText(called+":welcome", "welcome")
}

func (d *desk) write(p *testnet.Peer, doc, text string) {
	must(p.Put(d.Context(), testnet.Doc(doc), strings.NewReader(text), anyway))(d)
	d.ana.AwaitText(doc, text)
	d.ben.AwaitText(doc, text)
}

// byID names a document so that a rename does not matter.
func (d *desk) byID(p *testnet.Peer, doc string) client.Doc {
	found := must(p.Stat(d.Context(), testnet.Doc(doc)))(d)
	return client.Doc{Scope: found.Scope, Resource: found.Resource}
}

// typeIn saves some texts in a row, as an editor does.
func (d *desk) typeIn(p *testnet.Peer, doc client.Doc, texts ...string) {
	for _, text := range texts {
		held := must(p.Typed(d.Context(), client.TypedRequest{Doc: doc}))(d)
		must(p.SaveTyped(d.Context(), client.TypedSave{Doc: doc, Base: held.Base, Origin: held.Origin, Whole: true, Text: text, Update: []byte(text), Since: time.Now()}))(d)
		time.Sleep(300 * time.Millisecond)
	}
}

// letterByLetter returns the texts that lead to the story with the name.
func letterByLetter() (texts []string) {
	for typed := range len(name) + 1 {
		texts = append(texts, opening+name[:typed]+ending)
	}
	return texts
}

func (d *desk) comment(p *testnet.Peer, req client.CommentRequest) string {
	req.Wait, req.Confirmed = client.Saved, true
	defer time.Sleep(time.Second)
	return must(p.Comment(d.Context(), req))(d).ID
}

// guest shares a document with a new person, and returns their device and their copy.
func (d *desk) guest(doc client.Doc) (*testnet.Peer, client.Doc) {
	guest := d.device("Gil")
	shared := must(d.ana.ShareDocument(d.Context(), client.ShareRequest{Doc: doc, Who: guest.Self.Card, Level: client.Write, Confirmed: true}))(d)
	must(guest.Join(d.Context(), shared.Link))(d)
	var listed []client.Document
	testnet.Eventually(d, "the guest's copy", func() (err error) {
		if listed, err = guest.List(d.Context(), shared.Group, client.ListOptions{}); err == nil && len(listed) == 0 {
			err = errors.New("there is none")
		}
		return err
	})
	return guest, client.Doc{Scope: shared.Group, Resource: listed[0].Resource}
}

func (d *desk) awaitText(p *testnet.Peer, doc client.Doc, want string) {
	d.Helper()
	testnet.Eventually(d, p.Self.Name+"'s text", func() error {
		if got, err := p.ReadAll(d.Context(), doc, ""); err != nil || string(got) != want {
			return fmt.Errorf("it is %q (%w), and not %q", got, err, want)
		}
		return nil
	})
}

func (d *desk) preview(p *testnet.Peer, doc client.Doc) client.Redaction {
	d.Helper()
	return must(p.Redact(d.Context(), client.RedactRequest{Doc: doc, Words: []string{name}, DryRun: true}))(d)
}

func (d *desk) agree(p *testnet.Peer, doc client.Doc, to client.Redaction) (client.Redaction, error) {
	return p.Redact(d.Context(), client.RedactRequest{Doc: doc, Words: []string{name}, Shown: to.Shown})
}

// redact looks and agrees.
func (d *desk) redact(p *testnet.Peer, doc client.Doc) client.Redaction {
	d.Helper()
	done := must(d.agree(p, doc, d.preview(p, doc)))(d)
	if told := fmt.Sprintf("%+v", done); !done.Confirmed || secret.MatchString(told) {
		d.Fatalf("the result is unconfirmed, or has the name: %s", told)
	}
	return done
}

// lines has "relation part fate" for each place.
func lines(r client.Redaction) (all []string) {
	for _, p := range r.Places {
		all = append(all, fmt.Sprint(p.Relation, " ", p.Part, " ", p.Fate))
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (d *desk) wantPlaces(r client.Redaction, want ...string) {
	d.Helper()
	if slices.Sort(want); !slices.Equal(lines(r), want) {
		d.Fatalf("the places are\n%s\nand not\n%s\n%+v", strings.Join(lines(r), "\n"), strings.Join(want, "\n"), r.Places)
	}
}

// wantNoTrace sweeps every device once things have settled.
func (d *desk) wantNoTrace() {
	d.Helper()
	time.Sleep(30 * time.Second)
	for _, p := range d.everyone {
		if err := traces(d.T, p); err != nil {
			d.Error(err)
		}
	}
}

type unplugged struct{ testnet.TCP }

func (unplugged) Dial(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }

// whileOffline leaves the peer stopped.
func whileOffline(p *testnet.Peer, work func()) {
	p.Stop()
	p.Config.Network = unplugged{}
	p.Start()
	work()
	p.Stop()
	p.Config.Network = nil
}

// redactOffline leaves the peer stopped.
func (d *desk) redactOffline(p *testnet.Peer, doc client.Doc) {
	whileOffline(p, func() {
		if _, err := d.agree(p, doc, d.preview(p, doc)); client.CodeOf(err) != client.CodeTimeout {
			d.Fatal(err)
		}
	})
}

// switched is unplugged until it is switched on.
type switched struct {
	testnet.Network
	on atomic.Bool
}

func (s *switched) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !s.on.Load() {
		return nil, net.ErrClosed
	}
	return s.Network.Dial(ctx, address)
}
