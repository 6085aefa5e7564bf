package safexml

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestLimits(t *testing.T) {
	repeat := strings.Repeat
	for name, c := range map[string]struct {
		text string
		want error
	}{
		"long":            {"<a>" + repeat("<b>"+repeat("x", 1000)+"</b>", 5000) + "</a>", io.EOF},
		"deep":            {repeat("<a>", maxDepth+1), ErrLimit},
		"many attributes": {"<a" + repeat(` b="`+repeat("x", 1000)+`"`, 5000) + "/>", ErrLimit},
		"a long text":     {repeat("x", maxToken+1), ErrLimit},
	} {
		var err error
		for d := NewDecoder(strings.NewReader(c.text)); err == nil; {
			_, err = d.Token()
		}
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
