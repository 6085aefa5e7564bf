package metadata

import (
	"archive/tar"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"harborline/internal/base/lazyre"
)

// leftover matches the files that a system or an editor puts beside the user's own, and that name the user or their other files.
var leftover = lazyre.New(`(^|/)(__MACOSX/|\._|\.DS_Store$|Thumbs\.db$|desktop\.ini$|\.~lock\.|~\$|\.git/)`)

// isLeftover reports on an archive's member that is such a file.
func (p part) isLeftover(name string) bool {
	is := leftover.MatchString(name)
	if is {
		p.add(Hidden, name, "files that a program left beside the others")
	}
	return is
}

// memberTime reports when an archive's member was changed, unless it is one of the dates that stand for none.
func (p part) memberTime(t time.Time) {
	if t.Year() > 1980 {
		p.add(Time, "", t.Format(time.DateOnly))
	}
}

func readTar(p part, file []byte) ([]byte, error) {
	var out bytes.Buffer
	rest := bytes.NewReader(file)
	r, w := tar.NewReader(rest), tar.NewWriter(&out)
	for {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			p.trailing(file[len(file)-rest.Len():])
			err = w.Close()
			return out.Bytes(), err
		} else if err != nil {
			return nil, err
		}
		member := p.in(h.Name)
		member.add(Author, "owner", h.Uname)
		member.add(Author, "group", h.Gname)
		member.memberTime(h.ModTime)
		for _, key := range slices.Sorted(maps.Keys(h.PAXRecords)) {
			if key != "path" && key != "linkpath" && key != "size" {
				member.describe(key, h.PAXRecords[key])
			}
		}
		content, err := p.unpack(r)
		if err != nil {
			return nil, err
		} else if h.Typeflag == tar.TypeXGlobalHeader || p.isLeftover(h.Name) {
			continue
		}
		content = member.read(content)
		if err := w.WriteHeader(&tar.Header{
			Typeflag: h.Typeflag, Name: p.memberName(h.Name), Linkname: member.memberName(h.Linkname),
			Mode: h.Mode, Size: int64(len(content)),
		}); err != nil {
			return nil, err
		}
		if _, err := w.Write(content); err != nil {
			return nil, err
		}
	}
}

func readGzip(p part, file []byte) ([]byte, error) {
	var content []byte
	for rest := bytes.NewBuffer(file); rest.Len() > 0; {
		if !hasAt(rest.Bytes(), 0, "\x1f\x8b") {
			p.trailing(rest.Bytes())
			break
		}
		r, err := gzip.NewReader(rest)
		if err != nil {
			return nil, err
		}
		r.Multistream(false) // each stream has a header of its own
		p.describe("original name", r.Name)
		p.describe("comment", r.Comment)
		p.unknown("gzip header", r.Extra)
		p.memberTime(r.ModTime)
		more, err := p.unpack(r)
		if err != nil {
			return nil, err
		}
		content = append(content, more...)
	}
	if content = p.read(content); !p.wantCopy {
		return file, nil
	}
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write(content)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

// readBzip2 looks inside, but makes no copy.
func readBzip2(p part, file []byte) ([]byte, error) {
	content, err := p.unpack(bzip2.NewReader(bytes.NewReader(file)))
	if err == nil {
		p.read(content)
	}
	return file, err
}
