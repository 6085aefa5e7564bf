package launcher

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/passcode"
	"harborline/internal/app/people/invitations"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/internal/ui/web"
)

// visitRequest is what a source gives. Someone who has been here before gives their Code.
type visitRequest struct {
	// Link is the reporter's. With a code, any community peer's card or address does too.
	Link string `json:"link"`
	Code string `json:"code"`
	// Either Proxy or Direct is set: there is no default way to connect.
	Proxy  string `json:"proxy"`
	Direct bool   `json:"direct"`
}

func (r visitRequest) parse() (v peer.Visit, code passcode.Code, err error) {
	v = peer.Visit{Link: r.Link, Proxy: strings.TrimSpace(r.Proxy), First: strings.TrimSpace(r.Code) == ""}
	switch {
	case r.Direct == (v.Proxy != "") || v.Proxy == peer.Off:
		return v, code, client.Errorf(client.CodeInvalid, "say how to connect").WithHint("give a proxy's address, or choose to connect directly")
	case strings.TrimSpace(r.Link) == "":
		return v, code, client.Errorf(client.CodeInvalid, "the link is empty").WithHint("paste all of the reporter's link")
	case v.First:
		return v, passcode.New(), v.Check()
	case !invitations.IsTicket(r.Link):
		v.Link, v.Peers = "", []string{r.Link}
	}
	if code, err = passcode.Parse(r.Code); err != nil {
		return v, code, client.Errorf(client.CodeInvalid, "%v", err).WithHint("type the words that you were shown, in their order")
	}
	return v, code, v.Check()
}

// visit is a source's peer, which lives in memory, and a web app of its own that offers only the conversation.
type visit struct {
	peer       *peer.Peer
	server     *web.Server
	client     *client.Client
	stopClient func()
	cancel     context.CancelFunc
	tasks      sync.WaitGroup
	// looked is reset each time that the page asks how things stand.
	looked *time.Ticker

	// code is set on a first visit.
	code string

	mu    sync.Mutex
	state visitState
}

type visitState struct {
	Stage web.Stage `json:"stage"`
	// Code is given on a first visit, once it leads back.
	Code string `json:"code,omitempty"`
	// Space is set once the source is in. Until then Delay may say why not, and Failure why never.
	Space   string        `json:"space,omitempty"`
	Delay   string        `json:"delay,omitempty"`
	Failure *client.Error `json:"failure,omitempty"`
	// SafetyCode is the one shared with the reporter.
	SafetyCode string `json:"safety_code,omitempty"`
	Unsaved    int    `json:"unsaved"`
}

type visitAddress struct {
	URL string `json:"url"`
}

// beginVisit starts a source's peer in place of any earlier one, and returns the single-use address of its page.
func (a *App) beginVisit(ctx context.Context, req visitRequest) (visitAddress, error) {
	plan, code, err := req.parse()
	if err != nil {
		return visitAddress{}, explained(err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.checkVacant(ctx); err != nil {
		return visitAddress{}, err
	}
	if a.visit.unsaved(ctx) > 0 {
		return visitAddress{}, client.Errorf(client.CodeConflict, "what you sent in another tab has yet to leave this computer").WithHint("wait until it says Sent")
	}
	if err, a.visit = a.visit.close(), nil; err != nil {
		return visitAddress{}, explained(err)
	}
	plan.Device = code.Device()
	v := &visit{state: visitState{Stage: web.Visiting}, looked: time.NewTicker(visitIdle)}
	if plan.First {
		v.code = code.Reveal()
	}
	if v.peer, err = peer.StartSource(a.life, filepath.Join(os.TempDir(), rand.Text()), plan); err != nil { // that directory is never made
		return visitAddress{}, explained(err)
	}
	v.client, v.stopClient = api.Private(v.peer)
	v.server, err = web.ListenForSource(v.client, web.Operations{
		"stage": web.Query(v.describe), "source/back": web.Query(a.backToStart), "quit": web.Command(a.quit),
	})
	if err != nil {
		v.stopClient()
		return visitAddress{}, errors.Join(err, v.peer.Close())
	}
	ctx, v.cancel = context.WithCancel(a.life)
	v.tasks.Go(func() { v.join(ctx) })
	v.tasks.Go(func() { v.stopWhenAbandoned(ctx, func() { go a.abandon(v) }) })
	a.visit = v
	return visitAddress{v.server.OneTimeURL()}, nil
}

// checkVacant keeps a source's page and a lasting identity apart.
func (a *App) checkVacant(ctx context.Context) error {
	if a.standing(ctx).Stage != web.Vacant {
		return client.Errorf(client.CodeExists, "this computer has your usual identity, and a source needs a fresh one").WithHint("use another account or computer")
	}
	return nil
}

// backToStart leads a source who was turned away to the first page.
func (a *App) backToStart(ctx context.Context) (visitAddress, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.checkVacant(ctx); err != nil {
		return visitAddress{}, err
	}
	return visitAddress{a.OneTimeURL()}, nil
}

// abandon forgets a visit's keys, and stops the app unless it has a peer of its own to run.
func (a *App) abandon(v *visit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.visit != v {
		return
	}
	_, a.visit = v.close(), nil // it has nothing to keep, and nobody to tell
	if !a.run.isLive() {
		a.stop()
	}
}

// join waits for as long as the reporter's device takes.
func (v *visit) join(ctx context.Context) {
	for ctx.Err() == nil {
		joined, delay, err := v.peer.TryReporter(ctx, visitRound)
		if delay == "" && err == nil {
			v.peer.AwaitWayBack(ctx, visitRound)
		}
		v.mu.Lock()
		if v.state.Delay = delay; err != nil {
			v.state.Failure = apitypes.Error(err)
		} else if delay == "" {
			v.state.Space = joined.Space
		}
		v.mu.Unlock()
		if delay == "" {
			return
		}
	}
}

// stopWhenAbandoned keeps a closed tab from being opened again by whoever next sits at the machine.
func (v *visit) stopWhenAbandoned(ctx context.Context, stop func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.looked.C:
			if v.unsaved(ctx) == 0 {
				stop()
				return
			}
		}
	}
}

func (v *visit) unsaved(ctx context.Context) (writes int) {
	if v == nil || v.peer.CheckVisit() != nil { // Nothing can leave any more.
		return 0
	}
	for _, space := range v.peer.Status.Report(ctx).Spaces {
		writes += space.Unsaved
	}
	return writes
}

func (v *visit) describe(ctx context.Context) (visitState, error) {
	v.looked.Reset(visitIdle)
	v.mu.Lock()
	if v.peer.HasWayBack() || v.state.Space != "" {
		v.state.Code = v.code
	}
	state := v.state
	v.mu.Unlock()
	if state.Unsaved = v.unsaved(ctx); state.Space == "" {
		return state, nil
	} else if err := v.peer.CheckVisit(); err != nil {
		return visitState{Stage: state.Stage, Failure: apitypes.Error(err)}, nil
	}
	graph, _ := v.client.Graph(ctx, state.Space) // the conversation says why there is none
	for _, owner := range graph.Owners {
		if safety, err := v.client.SafetyCode(ctx, owner); err == nil {
			state.SafetyCode = safety.Code
		}
	}
	return state, nil
}

func (v *visit) close() error {
	if v == nil {
		return nil
	}
	v.cancel()
	err := v.server.Close()
	v.tasks.Wait()
	v.stopClient()
	return errors.Join(err, v.peer.Close())
}
