package launcher

import (
	"context"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/people/invitations"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/peer"
	"harborline/internal/ui/web"
)

// setupOperations are those of the pages that come before the peer runs. None can replace an identity.
func (a *App) setupOperations() web.Operations {
	return web.Operations{
		"stage":         web.Query(func(ctx context.Context) (Standing, error) { return a.Standing(ctx), nil }),
		"unlock":        web.Command(a.unlock),
		"setup/check":   web.Call(a.checkNewcomer),
		"setup/create":  web.Command(a.create),
		"setup/request": web.Query(a.requestLink),
		"setup/link":    web.Command(a.finishLink),
	}
}

// wayIn is what someone has pasted to find the network: an invitation, or a community peer's card or address.
type wayIn struct {
	peers      []home.Peer
	invitation bool
	forSource  bool
	expires    time.Time
}

func parseWayIn(text string) (wayIn, error) {
	if strings.TrimSpace(text) == "" {
		return wayIn{}, nil
	}
	if invitations.IsTicket(text) {
		t, err := invitations.ParseTicket(text)
		return wayIn{links.HomePeers(t.Seeds), true, t.Source, t.Expiry()}, err
	}
	seed, err := mesh.ParseSeed(text)
	if err != nil {
		return wayIn{}, client.Errorf(client.CodeInvalid, "that is not an invitation, nor a community peer's card or address").
			WithHint("paste the whole message that you were sent; an invitation starts with hlinvite1")
	}
	return wayIn{peers: []home.Peer{home.Peer(seed)}}, nil
}

// newcomer is what the first-run page asks. WayIn and Passphrase may be empty.
type newcomer struct {
	Name       string `json:"name"`
	WayIn      string `json:"way_in"`
	Passphrase string `json:"passphrase"`
	// Recovery is the person's secret.
	Recovery string `json:"recovery"`
}

type checked struct {
	// ForSource means that the link is a source's, who must not be given a lasting identity.
	ForSource  bool `json:"for_source"`
	Invitation bool `json:"invitation"`
	// Recovery is a secret for a new person. It comes before their identity, so that a closed tab cannot lose it.
	Recovery string `json:"recovery,omitempty"`
}

func (a *App) checkNewcomer(_ context.Context, n newcomer) (checked, error) {
	way, err := parseWayIn(n.WayIn)
	switch {
	case err != nil || way.forSource:
		return checked{ForSource: way.forSource}, err
	case a.phone && len(way.peers) > 0 && !slices.ContainsFunc(way.peers, func(p home.Peer) bool { return p.Bridge != "" }):
		return checked{}, client.Errorf(client.CodeInvalid, "a phone needs a bridge to the network, and that names none").
			WithHint("ask whoever runs its community peers for one, and then for a new invitation")
	case way.invitation && time.Now().After(way.expires):
		return checked{}, invitations.Refusal(client.InvitationExpired, way.expires)
	}
	if _, err := input.CleanName(n.Name); err != nil {
		return checked{}, err
	}
	newRecovery := identity.NewRecovery
	if a.phone {
		newRecovery = identity.NewBrowserRecovery
	}
	return checked{Invitation: way.invitation, Recovery: newRecovery().Secret()}, nil
}

// create makes a new person's home and starts its peer. The page then accepts the invitation.
func (a *App) create(_ context.Context, n newcomer) error {
	if _, err := input.CleanName(n.Name); err != nil {
		return err
	}
	return a.makeHome(n)
}

// recover makes a new device of someone who has lost theirs. The page then has the peer find their spaces.
func (a *App) recover(_ context.Context, n newcomer) error {
	if strings.TrimSpace(n.WayIn) == "" {
		return client.Errorf(client.CodeInvalid, "a new device does not know where the network is").WithHint("ask a colleague for an invitation, even a used one")
	}
	return a.makeHome(n)
}

func (a *App) makeHome(n newcomer) error {
	way, err := parseWayIn(n.WayIn)
	if err != nil {
		return err
	}
	if way.forSource {
		return client.Errorf(client.CodeInvalid, "this link is for a source, and using it here would show who you are").WithHint("choose “I am a source”")
	}
	recovery, err := input.ParseRecovery(n.Recovery)
	if err != nil {
		return client.Errorf(client.CodeInvalid, "the recovery code is incomplete or mistyped").WithHint("check each group; it starts with hlrecovery1")
	}
	if a.phone && !recovery.BeganInBrowser() {
		return client.Errorf(client.CodeForbidden, "a phone does not take a recovery code that was made on a computer").WithHint("link it from that computer")
	}
	return a.settle(n.Passphrase, func(passphrase home.Passphrase) error {
		_, err := peer.Init(a.config.Home, peer.InitOptions{Name: n.Name, Peers: way.peers, Passphrase: passphrase, Recovery: recovery, Settings: a.firstSettings})
		return err
	})
}

// settle gives the home an identity, and starts its peer.
func (a *App) settle(typed string, makeIdentity func(home.Passphrase) error) error {
	passphrase, err := home.OptionalPassphrase(typed)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := makeIdentity(passphrase); err != nil {
		return explained(err)
	}
	return explained(a.startPeer(passphrase))
}

type linkRequest struct {
	Device  string `json:"device"`
	Request string `json:"request"`
}

func (a *App) requestLink(context.Context) (linkRequest, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	request, err := peer.RequestLink(a.config.Home)
	if err != nil {
		return linkRequest{}, explained(err)
	}
	request.Phone = a.phone
	return linkRequest{request.Device.String(), request.String()}, nil
}

type linkAnswer struct {
	Answer     string `json:"answer"`
	Passphrase string `json:"passphrase"`
}

func (a *App) finishLink(_ context.Context, req linkAnswer) error {
	return a.settle(req.Passphrase, func(passphrase home.Passphrase) error {
		_, err := peer.FinishLinkWith(a.config.Home, req.Answer, peer.InitOptions{Passphrase: passphrase, Settings: a.firstSettings})
		return err
	})
}
