package store

import "bytes"

// visitor is shown an entry. meta is valid only during the call.
type visitor func(e slot, meta []byte) error

// scanner finds the entries in a segment's file. Its memory is reused.
type scanner struct {
	file   File
	size   int64
	window []byte // the file's bytes from at
	at     int64
}

// How much a scan reads at once: little after a long body, so that bodies are
// skipped, and much where entries are small or there are none.
const (
	shortRead = 4 << 10
	longRead  = 64 << 10
)

// scan visits each entry whose header and meta are intact and whose body is
// within the file. It steps over anything else by looking for the next salt.
func (sc *scanner) scan(f File, mark salt, visit visitor) (err error) {
	sc.file, sc.window, sc.at = f, sc.window[:0], 0
	if sc.size, err = f.Size(); err != nil {
		return err
	}
	sc.size = min(sc.size, maxFileSize)
	ahead := int64(shortRead)
	for off := int64(0); off+headSize <= sc.size; {
		view, err := sc.view(off, headSize, ahead)
		if err != nil {
			return err
		}
		ahead = longRead
		if skip := bytes.Index(view, mark[:]); skip != 0 {
			if skip < 0 {
				skip = len(view) - len(mark) + 1
			}
			off += int64(skip)
			continue
		}
		e := parseHead(view)
		e.off = uint32(off)
		meta, ok, err := sc.meta(e)
		if err != nil {
			return err
		}
		if !ok {
			off++
			continue
		}
		if err := visit(e, meta); err != nil {
			return err
		}
		if off = e.end(); e.size() > longRead/4 {
			ahead = shortRead
		}
	}
	return nil
}

// meta returns the meta of what may be an entry, and whether it is one.
func (sc *scanner) meta(e slot) (meta []byte, ok bool, err error) {
	if e.metaSize > MaxMeta || e.bodySize > MaxBody || e.end() > sc.size {
		return nil, false, nil
	}
	n := e.body() - e.start()
	front, err := sc.view(e.start(), n, shortRead)
	if err != nil {
		return nil, false, err
	}
	return front[headSize:n:n], headIntact(front[:n]), nil
}

// whole reports whether the body of the entry being visited is intact too.
func (sc *scanner) whole(e slot) (bool, error) {
	raw, err := sc.view(e.start(), e.size(), longRead)
	return err == nil && e.intact(raw[:e.size()]), err
}

// view returns at least n bytes from off, reading up to ahead if it must read.
func (sc *scanner) view(off, n, ahead int64) ([]byte, error) {
	if off < sc.at || off+n > sc.at+int64(len(sc.window)) {
		sc.at, sc.window = off, resize(sc.window, min(max(n, ahead), sc.size-off))
		if _, err := sc.file.ReadAt(sc.window, off); err != nil {
			return nil, err
		}
	}
	return sc.window[off-sc.at:], nil
}
