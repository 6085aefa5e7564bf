package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/store/scratchfs"
	"harborline/schema"
)

// Visit describes one run of a source's peer.
type Visit struct {
	// Link is the reporter's. A source who has been let in may give Peers instead.
	Link  string
	Peers []string
	// Proxy is a SOCKS5 proxy, or empty to connect directly.
	Proxy string
	// Device is who the source is. Without one, that is kept in the home.
	Device *identity.Device
	// First says that Device is new, and may never be used again.
	First bool
	// Patience, unless zero, is how long the source will wait for the reporter's device.
	Patience time.Duration
	// Passphrase protects an identity that is kept.
	Passphrase home.Passphrase
}

// Check finds what is wrong with a visit before anything is made or sent.
func (v Visit) Check() error {
	if _, err := (Config{Proxy: v.Proxy, Peers: v.Peers}).apply(home.Settings{}); err != nil || v.Link == "" {
		return err
	}
	t, err := invitations.ParseTicket(v.Link)
	switch {
	case err != nil:
		return err
	case !t.Source:
		return schema.Errorf(schema.CodeInvalid, "this invitation is for a colleague, not for a source").
			WithHint("accept it with `harborline join`, or ask the reporter for a link from `harborline source invite`")
	case v.First && time.Now().After(t.Expiry()):
		return invitations.Refusal(schema.InvitationExpired, t.Expiry())
	}
	return nil
}

// StartSource runs a source's peer. Given a Device it writes nothing to dir, and keeps
// nothing anywhere. Otherwise dir is its home, which on a First visit it makes.
func StartSource(ctx context.Context, dir string, v Visit) (p *Peer, err error) {
	config := Config{Home: dir, Proxy: Off, Peers: v.Peers, Passphrase: v.Passphrase, visit: v}
	if v.Proxy != "" {
		config.Proxy = v.Proxy
	}
	if v.Device != nil {
		config.opened = home.InMemory(dir, home.Contents{Device: v.Device, Settings: home.Settings{Source: true}})
		config.FS = scratchfs.New()
	} else if v.First {
		if _, err := Init(dir, InitOptions{Source: true, Passphrase: v.Passphrase}); err != nil {
			return nil, err
		}
	}
	return Start(ctx, config)
}

// CheckSourceHome reports whether dir holds a source's identity, and refuses one that holds any other.
// A home under a passphrase shows neither until it is started.
func CheckSourceHome(dir string) (kept bool, err error) {
	h, err := home.Open(dir)
	switch {
	case schema.CodeOf(err) == schema.CodeNotFound:
		return false, nil
	case err == nil && !h.Protected() && !h.Settings.Get().Source:
		return false, errNotASource(dir)
	}
	return err == nil, err
}

func errNotASource(dir string) error {
	return schema.Errorf(schema.CodeExists, "%s holds your usual identity, and a source needs a fresh one", dir).
		WithHint("put --home NEW-FOLDER before the command")
}

// beginVisit takes up the link before the mailbox is read, where the answer to an earlier visit may lie.
func (p *Peer) beginVisit() error {
	if p.config.visit.Link == "" {
		return nil
	}
	t, err := invitations.ParseTicket(p.config.visit.Link)
	if err != nil {
		return err
	}
	return p.Invitations.BeginVisit(t, p.config.visit.Patience)
}

// JoinReporter waits for a source's space. One who has been there before finds it
// on their own list, and does not need the reporter's device to be online.
func (p *Peer) JoinReporter(ctx context.Context, timeout time.Duration) (schema.Joined, error) {
	if !p.config.visit.First {
		p.life.Poll(ctx, timeout, p.Self.Registered.Load)
	}
	var joined schema.Joined
	link, err := p.Invitations.Conversation(ctx, p.config.visit.Link, timeout)
	if errors.Is(err, invitations.ErrUnknownCode) {
		return schema.Joined{Waiting: true}, ctx.Err()
	} else if err == nil {
		joined, err = p.Invitations.Join(ctx, schema.JoinRequest{Link: link, Timeout: schema.Duration(timeout)})
	}
	if p.hasUnknownCode() && slices.ContainsFunc(p.Invitations.List(), func(i schema.Invitation) bool { return i.State == schema.InvitationUsed }) {
		err = schema.Errorf(schema.CodeForbidden, "this is not the code that the link was used with").
			WithHint("check the words and their order; only if you are sure of them, tell the reporter that someone else may have used the link")
	}
	return joined, cmp.Or(p.CheckVisit(), err)
}

// hasUnknownCode reports whether a source has come back with words under which nobody has been let in.
// Any six words make an identity, so that is all that shows of a mistake in them.
func (p *Peer) hasUnknownCode() bool {
	return p.config.visit.Device != nil && !p.config.visit.First && len(p.node.Spaces()) == 0
}

// CheckVisit fails once the reporter has ended the conversation.
func (p *Peer) CheckVisit() error {
	for _, space := range p.node.Spaces() {
		if p.catalog.Deleted(catalog.RootOf(space)) || p.catalog.Membership(space) == authority.Former {
			return schema.Errorf(schema.CodeForbidden, "the reporter has closed this conversation, and nothing more can be sent or read here").
				WithHint("to send more, ask them for a new link, and start afresh with it, without your code")
		}
	}
	return nil
}

// TryReporter is [Peer.JoinReporter] for a caller who will go on waiting. While there is hope, delay says what for.
func (p *Peer) TryReporter(ctx context.Context, timeout time.Duration) (_ schema.Joined, delay string, _ error) {
	joined, err := p.JoinReporter(ctx, timeout)
	switch obstacle := p.reach.Obstacle(); {
	case !joined.Waiting && schema.CodeOf(err) != schema.CodeUnavailable || ctx.Err() != nil:
		return joined, "", cmp.Or(ctx.Err(), err)
	case joined.Waiting && p.Status.Report(ctx).Attached && p.hasUnknownCode() && len(p.mesh.List()) == 0:
		return joined, "nobody has been let in with this code, so check its words and their order, and the reporter's device is offline", nil
	case joined.Waiting && p.Status.Report(ctx).Attached:
		return joined, "the reporter's device is offline", nil
	case obstacle != nil:
		return joined, obstacle.Message + " (" + obstacle.Hint + ")", nil
	case p.mesh.Status().Peers > 0 && p.endpoint.Stats().Open > 0:
		return joined, "the network is slow to answer", nil
	case p.config.visit.Proxy != "":
		return joined, "the network does not answer through the proxy", nil
	default:
		return joined, "the network does not answer", nil
	}
}

// AwaitWayBack waits until a source's home peers know of their space, so that the code alone leads back to it.
// Before there is one, they know of the link. It reports whether they do.
func (p *Peer) AwaitWayBack(ctx context.Context, timeout time.Duration) bool {
	p.life.LogFailure("remembering spaces", p.Joining.RememberSpaces(p.node.Spaces()))
	p.life.Poll(ctx, timeout, p.HasWayBack)
	return p.HasWayBack()
}

// HasWayBack reports whether a source's code would be recognised. Until then it is not shown, since it is like a mistyped one.
func (p *Peer) HasWayBack() bool { return p.mesh.Published() }

// MayHaveUsedLink reports whether a source's acceptance may have left this machine.
func (p *Peer) MayHaveUsedLink() bool { return p.endpoint.Stats().Handshakes > 0 }
