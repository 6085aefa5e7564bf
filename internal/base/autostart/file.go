//go:build !windows

package autostart

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"harborline/internal/base/osfile"
)

// file returns where the system looks for the entry, and what it should find there.
func (e Entry) file() (path, content string, err error) {
	if runtime.GOOS == "darwin" {
		user, err := os.UserHomeDir()
		return filepath.Join(user, "Library", "LaunchAgents", e.Name+".plist"), e.launchAgent(), err
	}
	config, err := os.UserConfigDir()
	return filepath.Join(config, "autostart", e.Name+".desktop"), e.desktopEntry(), err
}

func (e Entry) installed() bool {
	path, content, err := e.file()
	found, _ := os.ReadFile(path) // nothing matches no entry
	return err == nil && string(found) == content
}

func (e Entry) install() error {
	path, content, err := e.file()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return osfile.Replace(path, strings.NewReader(content), osfile.Durable)
}

func (e Entry) remove() error {
	path, _, err := e.file()
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// desktopEntry follows freedesktop.org's rules, under which a backslash is unescaped twice: as a string, then as an argument.
func (e Entry) desktopEntry() string {
	escape := strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", `$`, `\\$`, `%`, `%%`)
	var words []string
	for _, arg := range e.Command {
		words = append(words, `"`+escape.Replace(arg)+`"`)
	}
	return fmt.Sprintf("[Desktop Entry]\nType=Application\nName=%s\nExec=%s\nTerminal=false\n", e.Title, strings.Join(words, " "))
}

func (e Entry) launchAgent() string {
	var args bytes.Buffer
	for _, arg := range e.Command {
		args.WriteString("<string>")
		_ = xml.EscapeText(&args, []byte(arg)) // a buffer does not fail
		args.WriteString("</string>")
	}
	return fmt.Sprintf(`%s<plist version="1.0"><dict>
<key>Label</key><string>%s</string>
<key>ProgramArguments</key><array>%s</array>
<key>RunAtLoad</key><true/>
</dict></plist>
`, xml.Header, e.Name, &args)
}

// HideConsole does nothing: only Windows gives such a command a window.
func HideConsole() {}
