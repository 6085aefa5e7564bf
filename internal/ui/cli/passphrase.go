package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/base/await"
)

// unlockFlags belong to a command that needs the device's key.
type unlockFlags struct {
	PassphraseFile string `placeholder:"FILE" env:"HARBORLINE_PASSPHRASE_FILE" help:"Read the passphrase of the device's key from FILE, or - for stdin."`
}

// unlock returns the passphrase of the home's key, if it has one and it can be had.
func (u unlockFlags) unlock(ctx context.Context, e *env, dir string) (home.Passphrase, error) {
	h, err := home.Open(dir)
	switch {
	case err != nil || !h.Protected():
		return "", err
	case u.PassphraseFile != "":
		return e.readPassphrase(u.PassphraseFile)
	case isTerminal(e.Stdin):
		return e.askPassphrase(ctx, "Passphrase: ")
	default:
		return "", nil // opening the key says what is missing
	}
}

// protectFlags belong to a command that makes a device's key.
type protectFlags struct {
	Passphrase bool `help:"Ask for a passphrase to seal the home with."`
	unlockFlags
}

// passphrase returns that of the key in dir, or the one to give a new key.
func (p protectFlags) passphrase(ctx context.Context, e *env, dir string) (home.Passphrase, error) {
	if _, err := home.Open(dir); err == nil {
		return p.unlock(ctx, e, dir)
	}
	if !p.Passphrase && p.PassphraseFile == "" {
		return "", nil
	}
	return e.newPassphrase(ctx, p.PassphraseFile)
}

func (e *env) newPassphrase(ctx context.Context, file string) (home.Passphrase, error) {
	if file != "" {
		return e.readPassphrase(file)
	}
	if !isTerminal(e.Stdin) {
		return "", usage("give it in a file; --help names the flag", "there is no terminal to type a passphrase at")
	}
	first, err := e.askPassphrase(ctx, "New passphrase: ")
	if err != nil {
		return "", err
	}
	second, err := e.askPassphrase(ctx, "Again: ")
	if err == nil && second != first {
		err = client.Errorf(client.CodeInvalid, "the two passphrases differ").WithHint("nothing was changed; try again")
	}
	return first, err
}

func (e *env) readPassphrase(file string) (home.Passphrase, error) {
	text, err := e.fileText(file)
	if err != nil {
		return "", err
	}
	return home.ParsePassphrase(text)
}

func (e *env) askPassphrase(ctx context.Context, prompt string) (home.Passphrase, error) {
	fd := int(e.Stdin.(*os.File).Fd()) // it is a terminal
	echoing, err := term.GetState(fd)
	if err != nil {
		return "", err
	}
	fmt.Fprint(e.Stderr, prompt)
	defer fmt.Fprintln(e.Stderr)
	typed := make(chan []byte, 1)
	go func() {
		line, _ := term.ReadPassword(fd) // nothing read is an empty passphrase
		typed <- line
	}()
	select {
	case line := <-typed:
		return home.ParsePassphrase(string(line))
	case <-ctx.Done():
		_ = term.Restore(fd, echoing)
		return "", ctx.Err()
	}
}

// fileText returns a small file's text, stdin's for "-", and nothing for no name.
func (e *env) fileText(name string) (string, error) {
	if name == "" {
		return "", nil
	}
	text, err := e.pasted("@" + name)
	if err == nil && strings.TrimSpace(text) == "" {
		err = client.Errorf(client.CodeInvalid, "%s is empty", name).WithHint("check the path")
	}
	return text, err
}

const (
	// resealTimeout is how long a running peer gets to rewrite its home, and resealPoll how often it is looked at.
	resealTimeout = 10 * time.Minute
	resealPoll    = 50 * time.Millisecond
)

type passphraseCmd struct {
	NewFile string `placeholder:"FILE" xor:"new" help:"Read the new passphrase from FILE, or - for stdin."`
	Remove  bool   `xor:"new" help:"Keep the home unprotected from now on."`
	unlockFlags
}

func (p passphraseCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	h, err := home.Open(dir)
	if err != nil {
		return err
	}
	old, err := p.unlock(ctx, e, dir)
	if err != nil {
		return err
	}
	if _, err := h.Device(old); err != nil { // before a new one is typed in vain
		return err
	}
	var passphrase home.Passphrase
	if !p.Remove {
		if passphrase, err = e.newPassphrase(ctx, p.NewFile); err != nil {
			return err
		}
	}
	if _, err := during(e, "Rewriting the home", func() (struct{}, error) { return struct{}{}, setPassphrase(ctx, c, h, old, passphrase) }); err != nil {
		return err
	}
	if p.Remove {
		return e.done("The home has no passphrase now.")
	}
	if path, inHome := h.FindRecovery(); inHome {
		e.note("The passphrase protects nothing until you move %s off this device.", path)
	}
	return e.done("The home is sealed. `harborline serve` asks for the passphrase.")
}

// setPassphrase returns once the home's files are sealed or unsealed, by this process or by a running peer.
func setPassphrase(ctx context.Context, c *client.Client, h *home.Home, old, passphrase home.Passphrase) error {
	switch err := h.Lock(); {
	case err == nil:
		defer h.Close()
		if err = h.SetPassphrase(old, passphrase); err == nil {
			_, err = h.Unlock(passphrase)
		}
		return err
	case client.CodeOf(err) != client.CodeExists:
		return err
	}
	if err := c.SetPassphrase(ctx, client.PassphraseRequest{Old: string(old), New: string(passphrase)}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, resealTimeout)
	defer cancel()
	for await.Sleep(ctx, resealPoll) == nil {
		// The settings change only after the old peer has stopped, so whoever answers then is the new one.
		if now, err := home.Open(h.Dir()); err == nil && now.Sealed() == (passphrase != "") {
			if isRunning(ctx, c) {
				return nil
			}
		}
	}
	return client.Errorf(client.CodeTimeout, "the passphrase is changed, but the peer has not finished rewriting the home").
		WithHint("look at its output; if it has stopped, `harborline serve` carries on")
}
