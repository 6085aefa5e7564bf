package cli

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"harborline/client"
	"harborline/internal/base/lazyre"
	"harborline/internal/net/release"
)

type releaseCmd struct {
	Check   releaseCheckCmd   `cmd:"" default:"1" help:"Ask community peers for a later release. This is the default."`
	Trust   releaseTrustCmd   `cmd:"" help:"Hear of the releases that one key has signed. A community peer also passes them on."`
	Install releaseInstallCmd `cmd:"" help:"Fetch the latest release, and put it in the place of the peer's program."`
	Key     releaseKeyCmd     `cmd:"" help:"For a cooperative: make a release key."`
	Sign    releaseSignCmd    `cmd:"" help:"For a cooperative: sign the programs in a folder."`
	Offer   releaseOfferCmd   `cmd:"" help:"On a community peer: start to pass on a signed folder."`
}

// signedFile is the file that signing adds to a folder of programs.
const signedFile = "release.txt"

func (e *env) showRelease(r client.Release) error {
	return e.result(r, func() {
		switch {
		case r.Key == "":
			e.say("This peer runs %s, and trusts no release key.", r.Running)
		case r.Available:
			e.say("Release %s is available (%s), and this peer runs %s. To get it, run `harborline release install`.", r.Latest, size(r.Size), r.Running)
		case r.Installed != "":
			e.say("Release %s is installed. Restart the peer to run it.", r.Installed)
		case release.IsLater(r.Latest, r.Running):
			e.say("Release %s has no program for %s. This peer runs %s.", r.Latest, release.Platform, r.Running)
		default:
			e.say("This peer runs %s, and knows of no later release.", r.Running)
		}
		if len(r.Lacking) > 0 {
			e.say("It passes %s on once it has the programs for %s.", r.Latest, strings.Join(r.Lacking, ", "))
		}
	})
}

type releaseCheckCmd struct{}

func (releaseCheckCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	r, err := during(e, "Asking", func() (client.Release, error) { return c.CheckForRelease(ctx) })
	if err != nil {
		return err
	}
	return e.showRelease(r)
}

type releaseTrustCmd struct {
	Key string `arg:"" help:"The cooperative's public release key, or \"off\"."`
}

func (t releaseTrustCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	key, err := e.pasted(t.Key)
	if err != nil {
		return err
	} else if key == "off" {
		key = ""
	}
	r, err := c.TrustReleases(ctx, client.TrustRequest{Key: key})
	if err != nil {
		return err
	} else if key == "" {
		return e.showRelease(r)
	}
	return e.result(r, func() {
		e.say("This peer now hears of the releases that this key has signed. It installs none until you say so.")
	})
}

type releaseInstallCmd struct {
	Yes bool `short:"y" help:"Do not ask."`
}

func (i releaseInstallCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	r, err := during(e, "Asking", func() (client.Release, error) { return c.CheckForRelease(ctx) })
	if client.CodeOf(err) == client.CodeUnavailable { // A community peer may have the release itself.
		if known, failure := c.KnownRelease(ctx); failure == nil && known.Available {
			r, err = known, nil
		}
	}
	if err == nil && r.Available && !i.Yes {
		signer, _, _ := strings.Cut(r.Key, "+")
		err = e.confirm(ctx, fmt.Sprintf("Replace harborline %s with %s, signed by %q? Once that has run, the older one may refuse this home.", r.Running, r.Latest, signer))
	}
	if err == nil && r.Available {
		r, err = during(e, "Fetching", func() (client.Release, error) { return c.InstallRelease(ctx, client.InstallRequest{Version: r.Latest}) })
	}
	if err != nil {
		return err
	}
	return e.showRelease(r)
}

type releaseKeyCmd struct {
	Name string `arg:"" help:"What users see as the signer, with no spaces, such as press-coop.example."`
	File string `arg:"" type:"path" help:"A new file for the secret. Keep it off every peer."`
}

func (k releaseKeyCmd) Run(e *env) error {
	secret, key, err := note.GenerateKey(rand.Reader, k.Name)
	if err != nil || release.CheckKey(key) != nil {
		return client.Errorf(client.CodeInvalid, "a key's name is short, and has no space and no plus sign")
	}
	file, err := os.OpenFile(k.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(secret + "\n")
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	e.note("The secret is in %s. Give this public key to every user and operator:", k.File)
	return e.result(client.TrustRequest{Key: key}, func() { e.say("%s", key) })
}

var programName = lazyre.New(`^harborline-([0-9].*)-([a-z0-9]+-[a-z0-9]+)(\.exe)?$`)

// programsIn finds the programs that packaging/build has put in a folder, by platform.
func programsIn(dir string) (version string, paths map[string]string, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return "", nil, err
	}
	paths = map[string]string{}
	for _, entry := range entries {
		match := programName.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		} else if version != "" && version != match[1] {
			return "", nil, client.Errorf(client.CodeInvalid, "%s has programs of both %s and %s", dir, version, match[1])
		}
		version, paths[match[2]] = match[1], filepath.Join(dir, entry.Name())
	}
	if version == "" {
		return "", nil, client.Errorf(client.CodeNotFound, "%s has no file named like harborline-1.2.0-linux-amd64", dir).WithHint("packaging/build makes such a folder")
	}
	return version, paths, nil
}

type releaseSignCmd struct {
	Dir string `arg:"" type:"path" help:"A folder of programs, as packaging/build makes it."`
	Key string `required:"" type:"path" placeholder:"FILE" help:"The secret that \"release key\" wrote."`
}

func (s releaseSignCmd) Run(e *env) error {
	secret, err := os.ReadFile(s.Key)
	if err != nil {
		return err
	}
	version, paths, err := programsIn(s.Dir)
	if err != nil {
		return err
	}
	m, platforms := release.Manifest{Version: version}, slices.Sorted(maps.Keys(paths))
	for _, platform := range platforms {
		p, hash := release.Program{Platform: platform}, sha256.New()
		if err := withFile(paths[platform], func(file io.Reader) (err error) {
			p.Size, err = io.Copy(hash, file)
			return err
		}); err != nil {
			return err
		}
		hash.Sum(p.Sum[:0])
		m.Programs = append(m.Programs, p)
	}
	signed, err := m.Sign(strings.TrimSpace(string(secret)))
	if err != nil {
		return client.Errorf(client.CodeInvalid, "nothing was signed: %v", err)
	}
	if err := os.WriteFile(filepath.Join(s.Dir, signedFile), []byte(signed), 0o644); err != nil {
		return err
	}
	return e.result(client.OfferRequest{Signed: signed}, func() {
		e.say("Signed %s for %s. Run `harborline release offer` with this folder on a community peer.", version, strings.Join(platforms, ", "))
	})
}

func withFile(path string, use func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

type releaseOfferCmd struct {
	Dir string `arg:"" type:"path" help:"A folder that \"release sign\" has signed."`
}

func (o releaseOfferCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	_, paths, err := programsIn(o.Dir)
	if err != nil {
		return err
	}
	signed, err := os.ReadFile(filepath.Join(o.Dir, signedFile))
	if err != nil {
		return client.Errorf(client.CodeNotFound, "%v", err).WithHint("sign the folder first, with `harborline release sign`")
	}
	r, err := c.OfferRelease(ctx, client.OfferRequest{Signed: string(signed)})
	if err != nil {
		return err
	}
	for _, platform := range r.Lacking {
		if paths[platform] == "" {
			return client.Errorf(client.CodeNotFound, "%s lacks the program for %s, which was signed with the others", o.Dir, platform)
		}
		if err := withFile(paths[platform], func(file io.Reader) (err error) {
			r, err = c.OfferProgram(ctx, platform, file)
			return err
		}); err != nil {
			return err
		}
	}
	return e.result(r, func() {
		e.say("This peer passes on release %s. The community peers that trust its key fetch it within an hour.", r.Latest)
	})
}
