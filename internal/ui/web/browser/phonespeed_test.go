//go:build browser && phone

package browser

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline/client"
)

var measure = flag.Bool("measure", false, "time the phone app")

// peakMemory returns that of the browser's largest renderer, in MB.
func (p *handset) peakMemory() (most int) {
	renderers := must(exec.Command("pgrep", "-g", strconv.Itoa(p.process.Process.Pid), "-f", "type=renderer").Output())(p.t)
	for _, pid := range strings.Fields(string(renderers)) {
		status, _ := os.ReadFile("/proc/" + pid + "/status") // it may have ended
		if peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); peak != nil {
			most = max(most, must(strconv.Atoi(string(peak[1])))(p.t)*1024/1e6)
		}
	}
	return most
}

func TestPhoneSpeed(t *testing.T) {
	if !*measure {
		t.Skip("it needs -measure")
	}
	c := newCooperative(t)
	for i := range 2000 {
		c.editor.Write(fmt.Sprintf("Courier:notes/%d.md", i), strings.Repeat(fmt.Sprintln("note", i), 200), client.Local)
	}
	c.editor.Write(commented, story+"\nNewest.", client.Saved)
	p := c.newReporter(t)
	p.until(`async () => (await (await import('/api.js')).call('documents', {scope: 'Courier'})).length > 2000`)
	p.see("Up to date")
	t.Logf("memory after the first start and sync: %d MB", p.peakMemory())

	var deliveries []time.Duration
	for i := range 21 {
		began := time.Now()
		p.until(`async path => Boolean(await (await import('/api.js')).upload({scope: 'Courier', path}, 'text'))`, fmt.Sprint("notes/new-", i))
		c.editor.AwaitText(fmt.Sprint("Courier:notes/new-", i), "text")
		deliveries = append(deliveries, time.Since(began).Round(time.Millisecond))
	}
	slices.Sort(deliveries)
	t.Logf("from the page to a laptop: median %v, most %v", deliveries[10], deliveries[20])

	for _, state := range []string{"online", "offline", "unanswered"} {
		switch state {
		case "offline":
			c.cutOffPhones()
		case "unanswered": // as with a weak signal
			silent := must(net.Listen("tcp", c.bridge.Config.Bridge.Listen))(t)
			t.Cleanup(func() { silent.Close() })
		}
		for range 3 {
			p.kill()
			p.open(t, "about:blank")
			began := time.Now()
			p.do(chromedp.Navigate(c.origin))
			p.see("new-20")
			t.Logf("a warm start, %s: %v, %d MB", state, time.Since(began).Round(time.Millisecond), p.peakMemory())
		}
	}
}
