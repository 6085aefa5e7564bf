// Package launcher runs a home's peer, and the web app in front of it.
//
// The app is served before there is a peer, so that a page can make the identity or ask for
// the passphrase. Those operations are mounted on the same server as the rest, behind the same token.
package launcher

import (
	"context"
	"errors"
	"sync"

	"harborline/client"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/peer"
	"harborline/internal/ui/web"
)

// App is the web app of one home.
type App struct {
	*web.Server
	config peer.Config
	client *client.Client
	// phone is set in a browser. firstSettings are those of a new home.
	phone         bool
	firstSettings client.Settings
	// life ends when the user stops the app.
	life context.Context
	stop context.CancelFunc

	// mu is held through each change of stage, so a passphrase is tried by one caller at a time.
	mu    sync.Mutex
	door  *door
	run   *run
	visit *visit
}

// run is the time for which the app runs the peer. err is set before ended is closed.
type run struct {
	ended chan struct{}
	err   error
	// started is false if it failed at once, which whoever started it was told.
	started bool
}

func (r *run) isLive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.ended:
		return false
	default:
		return true
	}
}

// Standing is how the home stands.
type Standing struct {
	Stage web.Stage `json:"stage"`
	// Failure is why the peer stopped.
	Failure *client.Error `json:"failure,omitempty"`
	// RunsPeer is set if stopping the app stops the peer.
	RunsPeer  bool `json:"runs_peer"`
	Protected bool `json:"protected"`
	Autostart bool `json:"autostart"`
	// Home is the directory, for someone who has to start again.
	Home string `json:"home"`
}

// Standing looks afresh each time, since a command may have made the identity or started the peer.
func (a *App) Standing(ctx context.Context) Standing {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.standing(ctx)
}

func (a *App) standing(ctx context.Context) Standing {
	entry, _ := LoginEntry(a.config.Home) // setting it reports a failure
	h, err := home.Open(a.config.Home)
	s := Standing{Stage: web.Stopped, RunsPeer: a.run.isLive(), Protected: err == nil && h.Protected(), Autostart: entry.Enabled(), Home: a.config.Home}
	if a.run != nil && !s.RunsPeer && err == nil {
		err = a.run.err
	}
	switch {
	case s.RunsPeer || a.peerAnswers(ctx):
		s.Stage = web.Running
	case client.CodeOf(err) == client.CodeNotFound:
		s.Stage = web.Vacant
	case s.Protected:
		s.Stage = web.Locked
	case err != nil:
		s.Failure = apitypes.Error(err)
	}
	return s
}

// peerAnswers counts a peer that is unwell, or frozen: it holds the home all the same.
func (a *App) peerAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	_, err := a.client.Health(ctx)
	return client.CodeOf(err) != client.CodeNotRunning
}

// Start starts the peer, unless it runs already or needs the user first. From now on [Ask] finds this app.
func (a *App) Start(ctx context.Context) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch a.standing(ctx).Stage {
	case web.Vacant: // The user may be a source, whose machine is to keep nothing.
		return nil
	case web.Stopped:
		return a.startPeer("")
	default:
		return a.openDoor()
	}
}

type unlockRequest struct {
	Passphrase string `json:"passphrase"`
}

func (a *App) unlock(ctx context.Context, req unlockRequest) error {
	passphrase, err := home.OptionalPassphrase(req.Passphrase)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.standing(ctx).Stage == web.Running {
		return nil
	}
	return explained(a.startPeer(passphrase))
}

// startPeer returns once the peer answers.
func (a *App) startPeer(passphrase home.Passphrase) error {
	if _, err := home.Open(a.config.Home); err != nil {
		return err
	}
	if err := a.openDoor(); err != nil {
		return err
	}
	config, started, r := a.config, make(chan struct{}), &run{ended: make(chan struct{})}
	config.Passphrase, a.run = passphrase, r
	go func() {
		defer close(r.ended)
		r.err = Serve(a.life, config, func(*peer.Peer) error {
			close(started)
			return nil
		})
	}()
	select {
	case <-started:
		r.started = true
		return nil
	case <-r.ended:
		return r.err
	}
}

func (a *App) quit(context.Context, client.Done) error {
	a.stop()
	return nil
}

// Done is closed once the user has stopped the app, or the context given to [Open] has ended.
func (a *App) Done() <-chan struct{} { return a.life.Done() }

// Close stops the app, and the peer if the app started it.
func (a *App) Close() error {
	a.stop()
	err := a.Server.Close()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.run != nil && a.run.started {
		<-a.run.ended
		err = errors.Join(err, a.run.err)
	}
	a.client.Close()
	return errors.Join(err, a.visit.close(), a.door.close())
}

// explained gives an error that did not come through the API the code and hint that it would have had there.
func explained(err error) error {
	if err == nil {
		return nil
	}
	return apitypes.Error(err)
}
