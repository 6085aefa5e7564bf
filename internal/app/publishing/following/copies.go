package following

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/base/atrest"
	"harborline/internal/content/document"
	"harborline/schema"
)

var errAltered = errors.New("it is not what was stored")

// copies holds the content of the followed documents.
func (s *Service) copies() atrest.Tree {
	return atrest.Tree{Dir: s.Home.Path(home.FollowingDir), Key: s.Home.Key()}
}

func (f followed) copyName() string { return f.Link.Resource.String() + "/" + f.Digest }

// openCopy reads all of a copy first, and fails unless it is what was stored.
func (s *Service) openCopy(f followed) (atrest.File, error) {
	file, err := s.copies().Open(f.copyName())
	if err != nil {
		return file, err
	}
	hash := sha256.New()
	size, err := io.Copy(hash, io.NewSectionReader(file, 0, file.Size()))
	if err == nil && (size != f.Size || f.Sum != "" && f.Sum != hex.EncodeToString(hash.Sum(nil))) {
		err = errAltered
	}
	if err != nil {
		return file, errors.Join(err, file.Close())
	}
	return file, nil
}

// saveCopy stores a version's content, unless it is here and not known to be damaged, and returns its sum.
func (s *Service) saveCopy(f, old followed, content io.Reader) (sum string, _ error) {
	switch {
	case f.Size > document.MaxPublicSize:
		return "", apitypes.Error(document.ErrTooLargeToFollow)
	case f.Withdrawn:
		return "", nil
	case f.Digest == old.Digest && old.Sum != "" && !s.isDamaged(old) && s.copies().Has(old.copyName()):
		return old.Sum, nil
	}
	hash := sha256.New()
	err := s.copies().Put(f.copyName(), io.TeeReader(content, hash))
	if err == nil {
		s.kept.damaged.Delete(f.Link.Resource)
	}
	return hex.EncodeToString(hash.Sum(nil)), err
}

func (s *Service) isDamaged(f followed) bool {
	_, damaged := s.kept.damaged.Load(f.Link.Resource)
	return damaged
}

// Content is the copy of a followed document. The caller closes it.
type Content struct {
	locate.Content
	Close func() error
}

// Get opens the copy of a followed document. One that is damaged is fetched again.
func (s *Service) Get(ctx context.Context, text string) (*Content, error) {
	link, err := s.resolvePublic(text)
	if err != nil {
		return nil, errNotFollowed()
	}
	for fetched := false; ; {
		f, ok := s.kept.table.Lookup(link.Resource)
		if !ok {
			return nil, errNotFollowed()
		}
		if f.Withdrawn {
			return nil, schema.Errorf(schema.CodeNotFound, "its publisher has withdrawn %q", f.Path).
				WithHint("it comes back if they publish it again; `harborline follow stop` forgets it")
		}
		file, err := s.openCopy(f)
		now, _ := s.kept.table.Lookup(link.Resource)
		switch {
		case err == nil:
			return &Content{locate.Content{ReadSeeker: file, Resource: link.Resource.String(), Version: f.Version.String(), Size: f.Size}, file.Close}, nil
		case now.Digest != f.Digest: // An update has just replaced it.
		case !fetched:
			s.kept.damaged.Store(link.Resource, true)
			if _, err := s.refresh(ctx, f.Link, false); err != nil {
				return nil, err
			}
			fetched = true
		case errors.Is(err, fs.ErrNotExist):
			return nil, schema.Errorf(schema.CodeUnavailable, "the copy of %q is missing", f.Path).WithHint(hintFetchedAgain)
		default:
			return nil, schema.Errorf(schema.CodeDamaged, "the copy of %q is damaged", f.Path).WithHint(hintFetchedAgain)
		}
	}
}

const hintFetchedAgain = "it is fetched again once a host is in reach"
