//go:build browser && firefox

package browser

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"harborline/tools/testnet"
)

// firefox is a headless Firefox, driven through Marionette, its own form of WebDriver.
type firefox struct {
	t       *testing.T
	conn    net.Conn
	replies *bufio.Reader
}

// firefoxPreferences pick a free port, and keep the browser from calling anything but loopback.
const firefoxPreferences = `user_pref("marionette.port", 0);
user_pref("network.dns.disabled", true);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);`

func openFirefox(t *testing.T, address string) *firefox {
	t.Helper()
	profile := t.TempDir()
	if err := os.WriteFile(filepath.Join(profile, "user.js"), []byte(firefoxPreferences), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("firefox-esr", "--headless", "--marionette", "--no-remote", "--profile", profile)
	cmd.Env = append(os.Environ(), "HOME="+profile)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	f := &firefox{t: t}
	t.Cleanup(func() {
		if f.conn == nil || f.try("Marionette:Quit", struct{}{}, new(any)) != nil {
			_ = cmd.Process.Kill()
		}
		_ = cmd.Wait()
	})
	testnet.Eventually(t, "Firefox to start", func() error {
		port, err := os.ReadFile(filepath.Join(profile, "MarionetteActivePort"))
		if err == nil {
			f.conn, err = net.Dial("tcp", "127.0.0.1:"+string(port))
		}
		return err
	})
	f.replies = bufio.NewReader(f.conn)
	if err := f.read(new(any)); err != nil { // its greeting
		t.Fatal(err)
	}
	f.do("WebDriver:NewSession", struct{}{})
	f.do("WebDriver:SetWindowRect", map[string]int{"width": 1360, "height": 850})
	f.do("WebDriver:Navigate", map[string]string{"url": address})
	return f
}

func (f *firefox) read(message any) error {
	var size int
	if _, err := fmt.Fscanf(f.replies, "%d:", &size); err != nil {
		return err
	}
	text := make([]byte, size)
	if _, err := io.ReadFull(f.replies, text); err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}

func (f *firefox) try(command string, parameters, result any) error {
	text := must(json.Marshal([]any{0, 1, command, parameters}))(f.t)
	_ = f.conn.SetDeadline(time.Now().Add(testnet.Patience)) // a closed connection fails the write too
	if _, err := fmt.Fprintf(f.conn, "%d:%s", len(text), text); err != nil {
		return err
	}
	var failure struct{ Error, Message string }
	err := f.read(&[]any{new(int), new(int), &failure, &struct{ Value any }{result}})
	if err == nil && failure.Error != "" {
		err = fmt.Errorf("%s: %s: %s", command, failure.Error, failure.Message)
	}
	return err
}

func (f *firefox) do(command string, parameters any) {
	f.t.Helper()
	if err := f.try(command, parameters, new(any)); err != nil {
		f.t.Fatal(err)
	}
}

// call runs a JavaScript function in the page.
func (f *firefox) call(result any, function string, args ...any) error {
	return f.try("WebDriver:ExecuteScript", map[string]any{"script": "return (" + function + ")(...arguments)", "args": append([]any{}, args...)}, result)
}

// until waits for a JavaScript function to return true.
func (f *firefox) until(function string, args ...any) {
	f.t.Helper()
	testnet.Eventually(f.t, fmt.Sprint(function, args), func() error {
		var done bool
		if err := f.call(&done, function, args...); done || err != nil {
			return err
		}
		var text string
		err := f.call(&text, `() => document.body.innerText`)
		return fmt.Errorf("the page reads %q (%w)", text, err)
	})
}

func (f *firefox) see(text string) {
	f.t.Helper()
	f.until(`text => document.body.innerText.includes(text)`, text)
}

// use acts, with real input, on the element that a JavaScript function returns.
func (f *firefox) use(command, keys, find string, args ...any) {
	f.t.Helper()
	testnet.Eventually(f.t, fmt.Sprint(command, args), func() error {
		var element map[string]string
		err := f.call(&element, find, args...)
		for _, id := range element {
			return f.try(command, map[string]string{"id": id, "text": keys}, new(any))
		}
		return fmt.Errorf("there is no such element (%w)", err)
	})
}

func (f *firefox) click(label string) {
	f.t.Helper()
	f.use("WebDriver:ElementClick", "", `label => {
		const all = [...([...document.querySelectorAll('dialog')].at(-1) ?? document).querySelectorAll('a, button, [role=link]')].filter(el => el.checkVisibility());
		const name = el => (el.ariaLabel ?? el.innerText).trim();
		return all.find(el => name(el) === label) ?? all.find(el => name(el).includes(label));
	}`, label)
}

func (f *firefox) typeInto(selector, keys string) {
	f.t.Helper()
	f.use("WebDriver:ElementSendKeys", keys, `selector => [...document.querySelectorAll(selector)].at(-1)`, selector)
}
