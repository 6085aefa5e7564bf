//go:build !windows

package autostart

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"
)

var awkward = Entry{Name: "example", Title: "Example", Command: []string{"/opt/My Apps/run", `100% "<$x>" \ &`}}

func TestAnEntryIsInstalledAndRemoved(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	for _, on := range []bool{false, true, true, false} {
		if err := awkward.Set(on); err != nil || awkward.Enabled() != on {
			t.Fatalf("Set(%v): %v, and Enabled is %v", on, err, awkward.Enabled())
		}
		if moved := (Entry{awkward.Name, awkward.Title, []string{"/elsewhere"}}); moved.Enabled() {
			t.Error("an entry for another program counts")
		}
	}
	if (Entry{Name: "example", Command: []string{"/bin/a\nExec=b"}}).Set(true) == nil {
		t.Error("a path with a line break was accepted")
	}
}

func TestArgumentsStayWhole(t *testing.T) {
	if got, want := awkward.desktopEntry(), `Exec="/opt/My Apps/run" "100%% \\"<\\$x>\\" \\\\ &"`+"\n"; !strings.Contains(got, want) {
		t.Errorf("got %s, want %s", got, want)
	}
	var agent struct {
		Arguments []string `xml:"dict>array>string"`
	}
	if err := xml.Unmarshal([]byte(awkward.launchAgent()), &agent); err != nil || !slices.Equal(agent.Arguments, awkward.Command) {
		t.Errorf("got %q, %v", agent.Arguments, err)
	}
}
