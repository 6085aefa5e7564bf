//go:build browser && phone

package browser

import (
	_ "embed"
	"net/http/httptest"
	"testing"
)

//go:embed testdata/powercuts.js
var powerCuts string

func TestPhoneDiskReplacesAFileWholeThroughEveryPowerCut(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(must(phoneApp())(t))
	t.Cleanup(server.Close)
	p := (&cooperative{origin: server.URL}).newPhone(t, server.URL)
	if cuts := must(evaluate[int](p.tab, powerCuts))(t); cuts < 30 {
		t.Errorf("the power was cut at only %d points", cuts)
	}
}
