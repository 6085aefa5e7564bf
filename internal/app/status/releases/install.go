package releases

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"harborline/internal/base/osfile"
	"harborline/internal/net/release"
	"harborline/schema"
)

// Install fetches the release that the user agreed to, and puts it in the place of the running program.
func (s *Service) Install(ctx context.Context, req schema.InstallRequest) (schema.Release, error) {
	s.installing.Lock()
	defer s.installing.Unlock()
	m, known := s.latest()
	switch now := s.Describe(); {
	case known.Key == "":
		return schema.Release{}, errNoKey
	case now.Installed != "" && now.Installed == req.Version:
		return now, nil
	case !now.Available:
		return schema.Release{}, schema.Errorf(schema.CodeNotFound, "no release after %s is known for this machine", cmp.Or(now.Installed, s.Version))
	case m.Version != req.Version:
		return schema.Release{}, errOvertaken(m.Version)
	}
	p, _ := m.For(release.Platform)
	if !s.hasSound(p) {
		sources, err := s.ask(ctx, communityAsks)
		if later, _ := s.latest(); later.Version != m.Version {
			return schema.Release{}, errOvertaken(later.Version)
		} else if err == nil {
			err = s.fetch(ctx, p, sources)
		}
		if err != nil {
			return schema.Release{}, err
		}
	}
	if s.Known.Get().Key != known.Key {
		return schema.Release{}, schema.Errorf(schema.CodeConflict, "the trusted key changed meanwhile, so nothing was installed")
	}
	if err := s.replaceProgram(p); errors.Is(err, release.ErrWrongProgram) {
		return schema.Release{}, schema.Errorf(schema.CodeDamaged, "the copy on this disk was damaged, so nothing was installed").WithHint("try again, which fetches it afresh")
	} else if err != nil {
		then := "and make it executable, or upgrade the package that it came from"
		if errors.Is(err, errCapabilities) {
			then = "and make it executable, and run `setcap` on it again"
		}
		return schema.Release{}, schema.Errorf(schema.CodeForbidden, "the release is fetched and checked, but cannot take the place of %s: %v", s.Path, osfile.Cause(err)).
			WithHint("as an administrator, copy %s there %s", s.pathOf(p), then)
	}
	s.mu.Lock()
	s.installed = m.Version
	s.mu.Unlock()
	if !s.Community {
		s.Life.LogFailure("deleting the copy of a release", os.Remove(s.pathOf(p)))
	}
	return s.Describe(), nil
}

func errOvertaken(latest string) error {
	return schema.Errorf(schema.CodeConflict, "the latest release is %s, which is not the one that you agreed to, so nothing was installed", latest).WithHint("ask again")
}

var errCapabilities = errors.New("it has rights from `setcap`, which this peer may not give to another file")

// replaceProgram leaves either the old program or the new one in its place, whatever fails.
func (s *Service) replaceProgram(p release.Program) error {
	path, err := filepath.EvalSymlinks(s.Path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	content, err := s.open(p)
	if err != nil {
		return err
	}
	defer content.Close()
	next, aside := path+".new", path+".old"
	defer os.Remove(next) //nolint:errcheck // It is gone unless something has failed.
	if err := cmp.Or(osfile.Replace(next, content, osfile.Durable), os.Chmod(next, old.Mode().Perm())); err != nil {
		return err
	} else if copyCapabilities(path, next) != nil {
		return errCapabilities
	}
	if runtime.GOOS != "windows" {
		return cmp.Or(os.Rename(next, path), osfile.SyncDir(filepath.Dir(path)))
	}
	if err := os.Rename(path, aside); err != nil { // Windows lets a running program be renamed, but not replaced.
		return err
	}
	if err := os.Rename(next, path); err != nil {
		return errors.Join(err, os.Rename(aside, path))
	}
	return nil
}
