package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

func TestADownloadThroughALinkReplacesTheFileOnlyOnceItIsWhole(t *testing.T) {
	file, link := filepath.Join(t.TempDir(), "story"), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(file, link); err != nil {
		t.Skip(err)
	}
	for _, step := range []struct {
		content io.Reader
		want    string
	}{
		{strings.NewReader("old"), "old"},
		{io.MultiReader(strings.NewReader("ne"), iotest.ErrReader(io.ErrUnexpectedEOF)), "old"},
		{strings.NewReader("new"), "new"},
	} {
		err := saveAs(link, "", step.content)
		if got, _ := os.ReadFile(file); string(got) != step.want {
			t.Errorf("the file has %q, not %q (%v)", got, step.want, err)
		}
	}
}
