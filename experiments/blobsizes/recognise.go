package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/klauspost/compress/flate"
	"golang.org/x/sync/errgroup"

	"harborline/internal/content/document"
	"harborline/internal/content/seal"
)

const (
	// rehearsals is how often the host writes a known file itself, to learn how it can look.
	rehearsals = 20
	// suspects is the most known files that are tried in each band.
	suspects = 150
)

var (
	schemes = [...]string{"each chunk padded (0.1.0)", "compressed, each chunk padded", "compressed, the sum padded"}
	bands   = []int{1, 3 << 10, 32 << 10, 256 << 10, 2 << 20, 16 << 20}
)

// look is what a host sees of an upload. It is given which blobs are pages, and leaves them out.
type look struct{ sum, blobs int }

func (l *look) add(padded int) { l.sum, l.blobs = l.sum+padded, l.blobs+1 }

// looks writes a file once. The first two schemes are worked out on the same cuts.
func looks(w *flate.Writer, data []byte) (l [len(schemes)]look) {
	u := write(data)
	must(0, u.content.EachRef(u, func(ref *document.Ref) error {
		n := int(ref.Length)
		l[0].add(seal.Padded(n))
		if ref.Packing != document.Plain {
			n = deflatedSize(w, data[:n])
		}
		l[1].add(seal.Padded(n))
		data = data[ref.Length:]
		return nil
	}))
	for _, b := range u.items {
		for _, blob := range b.Blobs {
			if !u.pages[&b.Payload[0]] {
				l[2].add(int(blob.Size) - seal.BlobOverhead)
			}
			b.Payload = b.Payload[blob.Size:]
		}
	}
	return l
}

type file struct {
	path string
	size int
	sum  [32]byte
	seen [len(schemes)]look
	// least and most bound the rehearsals of a suspect.
	least, most [len(schemes)]look
}

func (f *file) matches(scheme int, l look) bool {
	least, most := f.least[scheme], f.most[scheme]
	return least.sum <= l.sum && l.sum <= most.sum && least.blobs <= l.blobs && l.blobs <= most.blobs
}

func each(files []*file, do func(w *flate.Writer, f *file, data []byte)) {
	var group errgroup.Group
	group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for some := range slices.Chunk(files, 8) {
		group.Go(func() error {
			w := newDeflater()
			for _, f := range some {
				do(w, f, must(os.ReadFile(f.path)))
			}
			return nil
		})
	}
	must(0, group.Wait())
}

// uploadAll writes each distinct file once, and returns them in an order that has nothing to do with size.
func uploadAll(dirs []string) (files []*file) {
	for _, dir := range dirs {
		must(0, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				if size := int(must(d.Info()).Size()); size > 0 && size < bands[len(bands)-1] {
					files = append(files, &file{path: path, size: size})
				}
			}
			return err
		}))
	}
	each(files, func(w *flate.Writer, f *file, data []byte) { f.sum, f.seen = sha256.Sum256(data), looks(w, data) })
	slices.SortFunc(files, func(a, b *file) int { return slices.Compare(a.sum[:], b.sum[:]) })
	return slices.CompactFunc(files, func(a, b *file) bool { return a.sum == b.sum })
}

func rehearse(w *flate.Writer, f *file, data []byte) {
	for round := range rehearsals {
		for i, l := range looks(w, data) {
			if round == 0 {
				f.least[i], f.most[i] = l, l
			}
			f.least[i] = look{min(f.least[i].sum, l.sum), min(f.least[i].blobs, l.blobs)}
			f.most[i] = look{max(f.most[i].sum, l.sum), max(f.most[i].blobs, l.blobs)}
		}
	}
}

// recognise asks, for each known file, which of all the uploads could be it.
func recognise(dirs []string) {
	files := uploadAll(dirs)
	fmt.Printf("A known file among %d uploads: how often its own upload matches, how often nothing else does, and the median number of others that do\n", len(files))
	for b := range len(bands) - 1 {
		band := slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.size < bands[b] || f.size >= bands[b+1] })
		known := band[:min(len(band), suspects)]
		each(known, rehearse)
		for scheme := 0; scheme < len(schemes) && len(known) > 0; scheme++ {
			var others []int
			found, alone := 0, 0
			for _, f := range known {
				n := 0
				for _, other := range files {
					if other != f && f.matches(scheme, other.seen[scheme]) {
						n++
					}
				}
				if others = append(others, n); f.matches(scheme, f.seen[scheme]) {
					if found++; n == 0 {
						alone++
					}
				}
			}
			slices.Sort(others)
			fmt.Printf("%5d KiB and up, %5d files, %-30s found %3d%%, alone %3d%%, others %d\n",
				bands[b]>>10, len(band), schemes[scheme], 100*found/len(known), 100*alone/len(known), others[len(others)/2])
		}
	}
}
