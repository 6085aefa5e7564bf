package releases

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"harborline/internal/app/local/home"
	"harborline/internal/base/osfile"
	"harborline/internal/net/mesh"
	"harborline/internal/net/release"
	"harborline/schema"
)

// A program is kept under its hash, and only once all of it has been checked.
func (s *Service) pathOf(p release.Program) string {
	return s.Home.Path(home.ReleasesDir, hex.EncodeToString(p.Sum[:]))
}

func (s *Service) lacking(m release.Manifest) []release.Program {
	return slices.DeleteFunc(slices.Clone(m.Programs), func(p release.Program) bool {
		_, err := os.Stat(s.pathOf(p))
		return err == nil
	})
}

func (s *Service) keep(p release.Program, content io.Reader) error {
	if err := os.MkdirAll(s.Home.Path(home.ReleasesDir), 0o700); err != nil {
		return err
	}
	return osfile.Replace(s.pathOf(p), p.Checked(content), osfile.Durable)
}

// sweep deletes the programs of all but the latest release, also those that are half fetched.
func (s *Service) sweep() {
	m, _ := s.latest()
	entries, _ := os.ReadDir(s.Home.Path(home.ReleasesDir)) // There may be none.
	for _, entry := range entries {
		if !slices.ContainsFunc(m.Programs, func(p release.Program) bool { return strings.Contains(entry.Name(), hex.EncodeToString(p.Sum[:])) }) {
			s.Life.LogFailure("deleting an earlier release", os.Remove(s.Home.Path(home.ReleasesDir, entry.Name())))
		}
	}
}

// fetchShared gets an equal part of a program from each of some peers at once, since each sends at a limited rate.
func (s *Service) fetchShared(ctx context.Context, p release.Program, sources []mesh.Seed) error {
	if err := os.MkdirAll(s.Home.Path(home.ReleasesDir), 0o700); err != nil {
		return err
	}
	parts, err := os.CreateTemp(s.Home.Path(home.ReleasesDir), "."+filepath.Base(s.pathOf(p))+".*")
	if err != nil {
		return err
	}
	defer os.Remove(parts.Name()) //nolint:errcheck // The next release's sweep takes it otherwise.
	defer parts.Close()
	group, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		from, to := p.Size*int64(i)/int64(len(sources)), p.Size*int64(i+1)/int64(len(sources))
		group.Go(func() error {
			content, err := s.Mesh.FetchProgram(ctx, source, p.Sum[:], from, to-from)
			if err != nil {
				return err
			}
			defer content.Close()
			_, err = io.CopyN(io.NewOffsetWriter(parts, from), content, to-from)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.keep(p, parts)
}

// maxSharers is how many peers a program is fetched from at once.
const maxSharers = 8

// fetch gets a program from some peers together. If that fails, nothing shows which was at fault, so it asks each in turn for all of it.
func (s *Service) fetch(ctx context.Context, p release.Program, sources []mesh.Seed) error {
	if len(sources) > 1 && s.fetchShared(ctx, p, sources[:min(len(sources), maxSharers)]) == nil {
		return nil
	}
	for _, source := range sources {
		content, err := s.Mesh.FetchProgram(ctx, source, p.Sum[:], 0, 0)
		if err != nil {
			continue
		}
		err = s.keep(p, content)
		content.Close()
		if _, ownDisk := errors.AsType[*fs.PathError](err); err == nil || ownDisk {
			return err
		}
	}
	return schema.Errorf(schema.CodeUnavailable, "no community peer sent the program that was signed").WithHint("they may be busy, so try again later")
}

// Signed is for [mesh.Releases].
func (s *Service) Signed(key string) string {
	if m, known := s.latest(); known.Key == key && len(s.lacking(m)) == 0 {
		return known.Signed
	}
	return ""
}

// Program is for [mesh.Releases].
func (s *Service) Program(sum []byte, from int64) (io.ReadCloser, error) {
	m, _ := s.latest()
	for _, p := range m.Programs {
		if !bytes.Equal(p.Sum[:], sum) {
			continue
		} else if from == 0 {
			return s.open(p)
		}
		file, err := os.Open(s.pathOf(p))
		if err != nil {
			return nil, err
		}
		return &kept{file: file, checked: io.NewSectionReader(file, max(from, 0), p.Size)}, nil
	}
	return nil, fs.ErrNotExist
}

// open reads a program that is kept here. One that turns out to be damaged is deleted, and so fetched again.
func (s *Service) open(p release.Program) (io.ReadCloser, error) {
	file, err := os.Open(s.pathOf(p))
	if err != nil {
		return nil, err
	}
	return &kept{file: file, checked: p.Checked(file)}, nil
}

// hasSound reads all of a program, and reports whether the one that was signed is kept here.
func (s *Service) hasSound(p release.Program) bool {
	content, err := s.open(p)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
		content.Close()
	}
	return err == nil
}

type kept struct {
	file    *os.File
	checked io.Reader
	damaged bool
}

func (k *kept) Read(b []byte) (int, error) {
	n, err := k.checked.Read(b)
	k.damaged = k.damaged || errors.Is(err, release.ErrWrongProgram)
	return n, err
}

func (k *kept) Close() error {
	if err := k.file.Close(); err != nil || !k.damaged {
		return err
	}
	return os.Remove(k.file.Name())
}

// Offer gives a community peer a release to pass on.
func (s *Service) Offer(req schema.OfferRequest) (schema.Release, error) {
	if !s.Community {
		return schema.Release{}, schema.Errorf(schema.CodeInvalid, "only a community peer passes releases on")
	} else if s.Known.Get().Key == "" {
		return schema.Release{}, errNoKey
	}
	switch err := s.take(req.Signed); {
	case errors.Is(err, errOlder):
		return schema.Release{}, schema.Errorf(schema.CodeConflict, "%v", err).WithHint("a release that changes needs a higher version")
	case errors.Is(err, release.ErrNotSigned):
		return schema.Release{}, schema.Errorf(schema.CodeForbidden, "%v", err)
	default:
		return s.Describe(), err
	}
}

// OfferProgram gives it one of that release's programs.
func (s *Service) OfferProgram(platform string, content io.Reader) (schema.Release, error) {
	m, _ := s.latest()
	p, found := m.For(platform)
	if !found {
		return schema.Release{}, schema.Errorf(schema.CodeNotFound, "no release that this peer has been offered has a program for that platform")
	}
	err := s.keep(p, content)
	if errors.Is(err, release.ErrWrongProgram) {
		err = schema.Errorf(schema.CodeInvalid, "%s: %v", platform, err)
	}
	return s.Describe(), err
}
