package document

import (
	"bytes"
	"slices"
	"testing"

	"harborline/internal/content/seal"
)

func TestCoarseSizesMakeFilesOfOneClassAlike(t *testing.T) {
	for _, sizes := range [][]int{{340_000, 380_000}, {1_100_000, 1_300_000}, {4_300_000, 5_000_000, 5 << 20}, {8_600_000, 10 << 20}} {
		var sums []int
		for _, n := range sizes {
			s, data := newShelf(), random(4, n)
			d := s.draft(Content{})
			written, err := d.Write(bytes.NewReader(data))
			if err != nil {
				t.Fatal(err)
			}
			sum := len(written.Last.Payload)
			for _, b := range s.items {
				sum += len(b.Payload)
			}
			for _, b := range written.Last.Blobs {
				if b.Size > maxCut+seal.BlobOverhead {
					t.Errorf("a blob of %d bytes stands out", b.Size)
				}
			}
			if t.Logf("%d bytes take %d", n, sum); sum > n*13/10 {
				t.Errorf("%d bytes take %d", n, sum)
			}
			sums = append(sums, sum)
		}
		if least, most := slices.Min(sums), slices.Max(sums); most-least > least/100 {
			t.Errorf("files of %v bytes take %v", sizes, sums)
		}
	}
	for _, n := range []int{1<<20 + 1, window + 1, 9 << 20} {
		s := newShelf()
		if s.write(t, Content{}, prose(2, n)); s.sent < coarseClass(s.sent*49/50)*99/100 {
			t.Errorf("%d bytes of text take %d, which is short of its class", n, s.sent)
		}
	}
}
