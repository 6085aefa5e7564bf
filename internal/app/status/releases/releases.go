// Package releases hears of the releases that a key of the user's choice has signed, passes them on, and installs one when the user says so.
package releases

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/base/await"
	"harborline/internal/net/mesh"
	"harborline/internal/net/release"
	"harborline/schema"
)

// A peer that trusts a key asks so many others so often, on average. A user's own question goes to as many as a community peer's.
const (
	communityAsks, communityEvery = 16, 10 * time.Minute
	deviceAsks, deviceEvery       = 4, 6 * time.Hour
)

// Known is what the home keeps.
type Known struct {
	Key string `json:"key,omitempty"`
	// Signed is the latest release under that key. It only ever gives way to a later one.
	Signed string `json:"signed,omitempty"`
}

// Service is a peer's part in handing out releases. It does nothing until the user trusts a key.
type Service struct {
	Home  *home.Home
	Mesh  *mesh.Mesh
	Life  *lifetime.Lifetime
	Known *home.File[Known]
	// Version is that of the running program, and Path where its file is.
	Version, Path string
	Community     bool
	Wake          await.Bell

	// installing is held through an installation.
	installing await.Mutex

	mu sync.Mutex
	// opened is the manifest of openedFrom, so that a status checks no signature.
	opened     release.Manifest
	openedFrom Known
	installed  string
}

// latest returns the latest release that is known, or the zero one.
func (s *Service) latest() (release.Manifest, Known) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.Known.Get(); known != s.openedFrom {
		m, err := release.Open(known.Signed, known.Key)
		if s.opened, s.openedFrom = m, known; err != nil {
			s.opened = release.Manifest{}
		}
	}
	return s.opened, s.openedFrom
}

// Describe says how the peer stands.
func (s *Service) Describe() schema.Release {
	m, known := s.latest()
	out := schema.Release{Running: s.Version, Key: known.Key, Latest: m.Version}
	s.mu.Lock()
	out.Installed = s.installed
	s.mu.Unlock()
	if own, found := m.For(release.Platform); found && release.IsLater(m.Version, s.Version) && m.Version != out.Installed {
		out.Available, out.Size = true, own.Size
	}
	if s.Community {
		for _, p := range s.lacking(m) {
			out.Lacking = append(out.Lacking, p.Platform)
		}
	}
	return out
}

// Trust chooses the key. What another key has signed is forgotten.
func (s *Service) Trust(req schema.TrustRequest) (schema.Release, error) {
	key := strings.TrimSpace(req.Key)
	if err := release.CheckKey(key); key != "" && err != nil {
		return schema.Release{}, schema.Errorf(schema.CodeInvalid, "%v", err).WithHint("ask your cooperative for its public release key, which is one line such as NAME+1a2b3c4d+AbC…")
	}
	if s.Home.SpoolDir() == "" {
		return schema.Release{}, schema.Errorf(schema.CodeInvalid, "a visit that leaves no trace cannot keep a release")
	}
	err := s.Known.Update(func(old Known) (Known, error) {
		if old.Key == key {
			return old, nil
		}
		return Known{Key: key}, nil
	})
	s.sweep()
	s.Wake.Ring()
	return s.Describe(), err
}

var (
	errNoKey = schema.Errorf(schema.CodeInvalid, "this peer trusts no release key").WithHint("ask your cooperative for its key, and run `harborline release trust KEY`")
	errOlder = errors.New("this peer already has that release or a later one")
)

// take keeps a release if it is signed, and later than the one that is known.
func (s *Service) take(signed string) error {
	err := s.Known.Update(func(old Known) (Known, error) {
		m, err := release.Open(signed, old.Key)
		if err != nil || signed == old.Signed {
			return old, err
		}
		if had, err := release.Open(old.Signed, old.Key); err == nil && release.Compare(m.Version, had.Version) <= 0 {
			return old, errOlder
		}
		return Known{Key: old.Key, Signed: signed}, nil
	})
	s.sweep()
	return err
}

// ask takes what some peers offer, and returns those that have the latest release.
func (s *Service) ask(ctx context.Context, peers int) (sources []mesh.Seed, _ error) {
	key := s.Known.Get().Key
	if key == "" {
		return nil, errNoKey
	}
	offers := s.Mesh.AskForRelease(ctx, key, peers, release.MaxSigned)
	if len(offers) == 0 {
		return nil, schema.Errorf(schema.CodeUnavailable, "no community peer answered").WithHint("check the network, and try again")
	}
	for _, offer := range offers {
		if _, err := release.Open(offer.Signed, key); err != nil {
			continue
		}
		if err := s.take(offer.Signed); err != nil && !errors.Is(err, errOlder) {
			return nil, err
		}
	}
	for _, offer := range offers {
		if offer.Signed != "" && offer.Signed == s.Known.Get().Signed {
			sources = append(sources, offer.From)
		}
	}
	return sources, nil
}

// Check asks for a later release now.
func (s *Service) Check(ctx context.Context) (schema.Release, error) {
	if _, err := s.ask(ctx, communityAsks); err != nil {
		return schema.Release{}, err
	}
	out := s.Describe()
	if len(out.Lacking) > 0 {
		s.Wake.Ring()
	}
	return out, nil
}

// Run asks for later releases until ctx ends. A community peer fetches all their programs, and a device none.
func (s *Service) Run(ctx context.Context) {
	peers, every := deviceAsks, deviceEvery
	if s.Community {
		peers, every = communityAsks, communityEvery
	}
	// The first question waits a little, so that it adds nothing to a wave of starts.
	for pause := rand.N(time.Minute); s.Wake.Wait(ctx, pause); {
		sources, err := s.ask(ctx, peers)
		if pause = every/2 + rand.N(every); schema.CodeOf(err) == schema.CodeUnavailable {
			pause = min(pause, communityEvery)
		}
		if m, _ := s.latest(); s.Community && len(sources) > 0 {
			for _, p := range s.lacking(m) {
				s.Life.LogFailure("fetching a release to pass on", s.fetch(ctx, p, sources))
			}
		}
	}
}
