package atrest

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"harborline/internal/base/osfile"
)

func TestFilesOfOneClassAreSealedToOneSize(t *testing.T) {
	key, path := NewKey(), filepath.Join(t.TempDir(), "file")
	for _, class := range []struct {
		key   *Key
		sizes []int
	}{
		{key, []int{0, 1, 4088}},
		{key, []int{4089, 8184}},
		{key.PaddedTo(64 << 10), []int{0, 5000, 65528}},
		{key, []int{600_000, 1<<20 - 8}},
		{key, []int{4<<20 - 7, 5<<20 - 8}},
	} {
		for _, size := range class.sizes {
			content := bytes.Repeat([]byte{7}, size)
			sealed := class.key.Seal(content)
			if want := len(class.key.Seal(make([]byte, class.sizes[0]))); len(sealed) != want || size > 1<<20 && len(sealed) > size*126/100 {
				t.Errorf("%d bytes are sealed to %d, and %d to %d", size, len(sealed), class.sizes[0], want)
			}
			if got, err := key.Unseal(sealed); err != nil || !bytes.Equal(got, content) {
				t.Errorf("%d bytes come back as %d: %v", size, len(got), err)
			}
			if err := class.key.Replace(path, bytes.NewReader(content), osfile.Cached); err != nil {
				t.Fatal(err)
			}
			file, err := key.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(file); err != nil || file.Close() != nil || !bytes.Equal(got, content) {
				t.Errorf("%d bytes are read as %d: %v", size, len(got), err)
			}
		}
	}
}
