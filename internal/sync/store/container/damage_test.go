package container

import (
	"errors"
	"testing"

	"harborline/tools/crashfs"
)

func TestALostHeaderCostsAFileOnlyThatBlock(t *testing.T) {
	for index := range int64(3) {
		disk, content := crashfs.New(0), filled("word", 4*capacity)
		c := open(t, disk)
		must(t, put(c, "log", content))
		at := c.files["log"].blocks[index].at
		must(t, c.Close())
		raw, err := disk.Open(onDisk)
		must(t, err)
		must(t, errors.Join(raw.Zero(offsetOf(at), contentAt), raw.Close()))

		clear(content[index*capacity:][:capacity])
		for range 2 {
			c = open(t, disk)
			wantFile(t, c, "log", content)
			must(t, c.Close())
		}
	}
}
