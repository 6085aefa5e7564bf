// Package metered tells whether the machine's connection is one whose owner pays for each byte.
package metered

import (
	"context"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"harborline/internal/base/lazyre"
)

// tethers are the addresses that iPhones and older Android phones give to those who share their connection.
var tethers = []netip.Prefix{netip.MustParsePrefix("172.20.10.0/28"), netip.MustParsePrefix("192.168.42.0/23")}

// question is how to ask one system.
type question struct {
	// needs, if set, is a file without which there is nobody to ask.
	needs   string
	command []string
	yes     *lazyre.Regexp
}

var questions = map[string]question{
	"linux":  {"/run/NetworkManager", []string{"nmcli", "--terse", "--fields", "GENERAL.METERED", "device", "show"}, lazyre.New(`:yes`)},
	"darwin": {"", []string{"ipconfig", "getsummary", "en0"}, lazyre.New(`ANDROID_METERED|IsExpensive : TRUE`)},
	"windows": {"", []string{"powershell", "-NoProfile", "-Command",
		"[Windows.Networking.Connectivity.NetworkInformation,Windows,ContentType=WindowsRuntime]::GetInternetConnectionProfile().GetConnectionCost().NetworkCostType"},
		lazyre.New(`Fixed|Variable`)},
}

const patience = 5 * time.Second

// Is reports whether a machine with these addresses is on a metered connection. It is taken to be if the system fails to answer.
func Is(ctx context.Context, addresses []netip.Addr) bool {
	return tethered(addresses) || questions[runtime.GOOS].ask(ctx)
}

func tethered(addresses []netip.Addr) bool {
	return slices.ContainsFunc(tethers, func(p netip.Prefix) bool { return slices.ContainsFunc(addresses, p.Contains) })
}

func (q question) ask(ctx context.Context) bool {
	if _, err := os.Stat(q.needs); q.command == nil || q.needs != "" && err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, q.command[0], q.command[1:]...)
	cmd.Env = append(os.Environ(), "LC_ALL=C")
	answer, err := cmd.Output()
	return err != nil || q.yes.Match(answer)
}
