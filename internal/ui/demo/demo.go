// Package demo plays Harborline's main job on a throwaway network of real
// processes, and checks each thing that it says.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// Line is one line of the story.
type Line struct {
	Text string `json:"text"`
	// Checked marks a fact that was just verified. Other lines open a scene.
	Checked bool `json:"checked"`
}

// sceneTimeout is generous: on an idle machine a scene takes milliseconds.
const sceneTimeout = 30 * time.Second

const (
	spaceName = "harbour-desk"
	draftPath = "drafts/dredging.md"
)

// story is the state that scenes share.
type story struct {
	tell                              func(Line)
	hosts                             []*cluster.Peer
	editor, reporter, intern, outside *cluster.Peer
	draft                             client.Doc
	text                              string
	last                              client.Written
}

// Play starts peers from binary in a temporary folder, tells the story line by
// line, and removes everything again. It fails at the first claim that is not true.
func Play(ctx context.Context, binary string, tell func(Line)) (err error) {
	dir, err := os.MkdirTemp("", "harborline-demo")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	tell(Line{Text: "Starting 3 community peers and 4 devices, each a process on this machine."})
	c, err := cluster.Up(ctx, cluster.Options{Binary: binary, Dir: dir, Community: 3, Devices: 4})
	if err != nil {
		return err
	}
	defer c.Close()
	s := &story{tell: tell, hosts: c.Community, editor: c.Devices[0], reporter: c.Devices[1], intern: c.Devices[2], outside: c.Devices[3]}
	s.ok("They belong to an editor, a reporter, an intern and a stranger, and have found the community peers.")

	for _, scene := range []struct {
		title string
		play  func(context.Context) error
	}{
		{"Share: the editor makes a space and lets the reporter in, who brings the intern.", s.share},
		{"Edit: the reporter adds a line to the draft.", s.edit},
		{"Refuse: the stranger has learned the hash of one of the draft's blobs.", s.refuse},
		{"Revoke: the editor removes the reporter.", s.revoke},
		{"Crash: one of the hosts is killed.", s.crash},
	} {
		tell(Line{Text: scene.title})
		ctx, cancel := context.WithTimeout(ctx, sceneTimeout)
		err := scene.play(ctx)
		cancel()
		if err != nil {
			return fmt.Errorf("the demo failed: %w", err)
		}
	}
	return nil
}

func (s *story) ok(format string, args ...any) {
	s.tell(Line{Text: fmt.Sprintf(format, args...), Checked: true})
}

// write appends a line to the draft, and returns how long that took to reach the state.
func (s *story) write(ctx context.Context, author *cluster.Peer, line string, state client.State) (took time.Duration, err error) {
	s.text += line + "\n"
	start := time.Now()
	s.last, err = author.Client.Put(ctx, s.draft, strings.NewReader(s.text), client.WriteOptions{Wait: state})
	return time.Since(start).Round(100 * time.Microsecond), err
}

// read waits until each reader has the newest draft.
func (s *story) read(ctx context.Context, readers ...*cluster.Peer) error {
	return cluster.Poll(ctx, func() error {
		for _, reader := range readers {
			got, err := reader.Client.ReadAll(ctx, s.draft, "")
			if err != nil {
				return fmt.Errorf("%s cannot read the draft: %w", reader.Name, err)
			}
			if string(got) != s.text {
				return fmt.Errorf("%s does not have the newest draft", reader.Name)
			}
		}
		return nil
	})
}

func (s *story) share(ctx context.Context) error {
	space, err := s.editor.Client.CreateSpace(ctx, client.SpaceRequest{Name: spaceName})
	if err != nil {
		return err
	}
	hosts, err := s.editor.Client.Hosts(ctx, space.Space)
	if err != nil {
		return err
	}
	s.draft = client.Doc{Scope: space.Space, Path: draftPath}
	if _, err := s.write(ctx, s.editor, "The dredging contract went to the only bidder.", client.Replicated); err != nil {
		return err
	}
	s.ok("The space picked %d hosts, and the first draft is saved on all of them.", len(hosts))

	for _, g := range []struct {
		from, to *cluster.Peer
		level    client.Level
	}{{s.editor, s.reporter, client.Write}, {s.reporter, s.intern, client.Read}} {
		req := client.GrantRequest{Who: g.to.Card, Scope: space.Space, Level: g.level, CanShare: g.to == s.reporter}
		if _, err := g.from.Client.Grant(ctx, req); err != nil {
			return err
		}
		if err := s.read(ctx, g.to); err != nil {
			return err
		}
	}
	s.ok("The reporter and the intern have the draft. Nobody passed a link.")
	return nil
}

func (s *story) edit(ctx context.Context) error {
	took, err := s.write(ctx, s.reporter, "A second source confirms the date.", client.Saved)
	if err != nil {
		return err
	}
	s.ok("Saved in %v: it is on the reporter's disk and on another peer's.", took)
	if err := s.read(ctx, s.editor, s.intern); err != nil {
		return err
	}
	s.ok("The editor and the intern read the same bytes.")
	for _, host := range s.hosts {
		if err := holdsNone(host.Home, "dredging", "second source", spaceName); err != nil {
			return err
		}
	}
	s.ok("No file on any host contains the draft's text, its path or the space's name.")
	return nil
}

// holdsNone fails if a file under dir contains one of the secrets.
func holdsNone(dir string, secrets ...string) error {
	return filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(name)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // the peer replaced it meanwhile
		}
		for _, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) {
				return fmt.Errorf("%s contains %q", name, secret)
			}
		}
		return err
	})
}

// fetch asks a host for a blob of the draft.
func (s *story) fetch(ctx context.Context, asker, host *cluster.Peer, blob string) error {
	_, err := asker.Client.Fetch(ctx, client.FetchRequest{Blob: blob, From: host.Card, Resource: s.last.Resource})
	return err
}

// refused checks that every host gives the editor the newest blob, and answers
// asker as it does for a hash that does not exist.
func (s *story) refused(ctx context.Context, asker *cluster.Peer) error {
	if len(s.last.Blobs) == 0 {
		return errors.New("the last write added no blob")
	}
	known, madeUp := s.last.Blobs[0], strings.Repeat("ab", 32)
	for _, host := range s.hosts {
		if err := cluster.Poll(ctx, func() error { return s.fetch(ctx, s.editor, host, known) }); err != nil {
			return fmt.Errorf("%s does not serve the editor: %w", host.Name, err)
		}
		for _, blob := range []string{known, madeUp} {
			if err := s.fetch(ctx, asker, host, blob); client.CodeOf(err) != client.CodeNotFound {
				return errors.Join(fmt.Errorf("%s did not tell %s that there is no such blob", host.Name, asker.Name), err)
			}
		}
	}
	return nil
}

func (s *story) refuse(ctx context.Context) error {
	if err := s.refused(ctx, s.outside); err != nil {
		return err
	}
	s.ok("Every host gives that blob to the editor, and answers the stranger as it does for a made-up hash.")
	return nil
}

func (s *story) revoke(ctx context.Context) error {
	done, err := s.editor.Client.Revoke(ctx, client.RevokeRequest{Who: s.reporter.Person, Scope: s.draft.Scope})
	if err != nil {
		return err
	}
	if len(done.Lost) != 2 || !slices.Contains(done.Lost, s.reporter.Person) || !slices.Contains(done.Lost, s.intern.Person) {
		return fmt.Errorf("the revocation removed %v", done.Lost)
	}
	s.ok("The intern, whom the reporter invited, loses access too.")
	if err := s.read(ctx, s.editor); err != nil {
		return err
	}
	s.ok("The reporter's line stays in the draft.")
	if _, err := s.write(ctx, s.editor, "The source works in the port's own office.", client.Replicated); err != nil {
		return err
	}
	for _, removed := range []*cluster.Peer{s.reporter, s.intern} {
		if err := s.refused(ctx, removed); err != nil {
			return err
		}
		if err := cluster.Poll(ctx, func() error {
			blobs, err := removed.Client.Blobs(ctx)
			if err == nil && len(blobs) > 0 {
				return fmt.Errorf("%s still holds %d blobs", removed.Name, len(blobs))
			}
			return err
		}); err != nil {
			return err
		}
	}
	s.ok("No host gives either of them the editor's next line, and their devices have deleted the space's blobs.")
	return nil
}

func (s *story) crash(ctx context.Context) error {
	victim := s.hosts[0]
	victim.Kill()
	took, err := s.write(ctx, s.editor, "The port declined to comment.", client.Saved)
	if err != nil {
		return err
	}
	s.ok("The next edit is saved in %v.", took)

	s.editor.Kill()
	if err := os.RemoveAll(filepath.Join(s.editor.Home, "store")); err != nil {
		return err
	}
	if err := errors.Join(victim.Start(ctx), s.editor.Start(ctx)); err != nil {
		return err
	}
	if err := s.read(ctx, s.editor); err != nil {
		return err
	}
	s.ok("The editor's device crashes too, and loses its store. It gets the whole draft back by itself.")
	if err := s.refused(ctx, s.reporter); err != nil {
		return err
	}
	s.ok("The host comes back and catches up. It serves the editor that edit, and still refuses the reporter.")
	return nil
}
