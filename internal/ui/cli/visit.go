package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/passcode"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
)

// visitFlags belong to the commands that a source runs.
type visitFlags struct {
	Proxy   string        `placeholder:"ADDR" xor:"route" help:"The SOCKS5 proxy for every connection, as IP:PORT or socks5://USER:PASSWORD@IP:PORT."`
	Direct  bool          `xor:"route" help:"Use no proxy. Community peers then see this machine's address."`
	Send    []string      `placeholder:"FILE" sep:"none" help:"Send a file or folder, and exit once hosts have it. Repeatable."`
	Timeout time.Duration `default:"24h" help:"With --send, how long to wait for the reporter's device, and then for each file."`
	consentFlags

	// agreed is set by prepare.
	agreed consignment
}

type sourceJoinCmd struct {
	Link []string `arg:"" help:"The reporter's link, or @FILE, or - for stdin."`
	visitFlags
	Keep bool `help:"Keep the identity and the files in the home, in place of a code. A passphrase implies this."`
	protectFlags
}

func (sourceJoinCmd) Help() string {
	return "It keeps nothing, and shows a code for \"source return\". Without --send the peer keeps running, for ls, get and put."
}

func (s sourceJoinCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	v, dir, err := s.prepare(ctx, e, s.Link)
	if err != nil {
		return err
	}
	kept, err := peer.CheckSourceHome(dir)
	v.First = !kept
	if err := cmp.Or(err, v.Check()); err != nil {
		return err
	}
	if kept || s.Keep || s.Passphrase || s.PassphraseFile != "" {
		if v.Passphrase, err = s.passphrase(ctx, e, dir); err != nil {
			return err
		}
		return s.visit(ctx, e, c, dir, v, "")
	}
	code := passcode.New()
	v.Device = code.Device()
	e.note("Nothing is kept on this machine. Close this terminal afterwards.")
	return s.visit(ctx, e, c, dir, v, code.Reveal())
}

type sourceReturnCmd struct {
	Link     []string `arg:"" optional:"" help:"The reporter's link, if you still have it. Otherwise give --peer."`
	Peer     []string `placeholder:"CARD" sep:"none" help:"Any community peer of the network, by card or as HOST:PORT. Repeatable."`
	CodeFile string   `placeholder:"FILE" help:"Read the code from FILE, or - for stdin. Default: ask for it."`
	visitFlags
}

func (sourceReturnCmd) Help() string {
	return "It keeps nothing. Without --send the peer keeps running, for ls, get and put."
}

func (s sourceReturnCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if len(s.Link)+len(s.Peer) == 0 {
		return usage("give the reporter's link, or --peer with any community peer", "this machine does not know where the network is")
	}
	v, dir, err := s.prepare(ctx, e, s.Link)
	if err != nil {
		return err
	}
	if v.Peers, err = e.allPasted(s.Peer); err != nil {
		return err
	}
	if err := v.Check(); err != nil {
		return err
	}
	code, err := s.readCode(ctx, e)
	if err != nil {
		return err
	}
	v.Device = code.Device()
	return s.visit(ctx, e, c, dir, v, "")
}

// readCode never takes it from the command line, which the shell remembers.
func (s sourceReturnCmd) readCode(ctx context.Context, e *env) (passcode.Code, error) {
	text, err := e.fileText(s.CodeFile)
	if s.CodeFile == "" {
		if !isTerminal(e.Stdin) {
			return passcode.Code{}, usage("pass --code-file FILE, or - for stdin", "there is no terminal to type the code at")
		}
		var typed home.Passphrase
		typed, err = e.askPassphrase(ctx, "Code: ")
		text = string(typed)
	}
	if err != nil {
		return passcode.Code{}, err
	}
	code, err := passcode.Parse(text)
	if err != nil {
		return code, client.Errorf(client.CodeInvalid, "%v", err).WithHint("type the words that `harborline source join` showed, in their order")
	}
	return code, nil
}

// prepare asks its questions now, and not after hours of waiting for the reporter.
func (f *visitFlags) prepare(ctx context.Context, e *env, link []string) (v peer.Visit, dir string, err error) {
	if f.Proxy == "" && !f.Direct {
		return v, "", usage("pass --proxy 127.0.0.1:9050 for Tor, or --direct to let community peers see your address", "say how to connect")
	}
	if f.agreed, err = e.checkBeforeSending(ctx, f.Send, f.consentFlags); err != nil {
		return v, "", err
	}
	if v.Proxy, v.Patience = f.Proxy, f.Timeout; len(link) > 0 {
		if v.Link, err = e.pasted(strings.Join(link, " ")); err != nil {
			return v, "", err
		}
		if strings.TrimSpace(v.Link) == "" {
			return v, "", usage("paste all of the reporter's link", "the link is empty")
		}
	}
	dir, err = e.homeDir()
	return v, dir, err
}

// visited is what a source's command answers.
type visited struct {
	client.Joined
	// Code is given on a first visit that keeps nothing.
	Code string `json:"code,omitempty"`
}

// visit runs the source's peer until the files are sent, or with none until it is interrupted.
func (f visitFlags) visit(ctx context.Context, e *env, c *client.Client, dir string, v peer.Visit, code string) (err error) {
	sending := len(f.Send) > 0
	if v.Device != nil && sending {
		dir = filepath.Join(os.TempDir(), rand.Text()) // which is never made
	} else if v.Device != nil {
		remove, err := borrowHome(ctx, c, dir)
		if err != nil {
			return err
		}
		defer remove()
	}
	p, err := peer.StartSource(ctx, dir, v)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	if !sending {
		server, err := api.Serve(p)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	out := visited{Code: code}
	if out.Joined, err = f.join(ctx, e, p, code); err != nil {
		return err
	}
	name := cmp.Or(out.Name, out.Space)
	if !sending {
		p.AwaitWayBack(ctx, sourceJoinRound)
		if err := e.result(out, func() {
			e.say("Joined %s. Use ls, get and put on it from another terminal. Press Ctrl-C to stop.", name)
		}); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			if slices.ContainsFunc(p.Status.Report(context.WithoutCancel(ctx)).Spaces, func(s client.SpaceStatus) bool { return s.Unsaved > 0 }) && v.Device != nil {
				return client.Errorf(client.CodeUnavailable, "some of what you wrote had reached no host, and is not kept here").
					WithHint("send it again with `harborline source return`")
			}
			return nil
		case <-p.Restart():
			return client.Errorf(client.CodeUnavailable, "the peer has stopped, since its passphrase changed").WithHint("run this again")
		}
	}
	private, stop := api.Private(p)
	defer stop()
	err = f.send(ctx, e, private, out.Space)
	if p.AwaitWayBack(ctx, sourceJoinRound); err != nil { // The way back is laid while the files go.
		return err
	}
	return e.result(out, func() {
		e.say("Sent to %s.%s", name, when(v.Device == nil, " To leave no keys behind, delete this home."))
	})
}

// borrowHome makes dir fit to hold a socket, through which other commands find the peer.
func borrowHome(ctx context.Context, c *client.Client, dir string) (remove func(), err error) {
	if _, err := home.Open(dir); client.CodeOf(err) != client.CodeNotFound || isRunning(ctx, c) {
		return nil, client.Errorf(client.CodeExists, "%s is in use by another identity", dir).WithHint("put --home NEW-FOLDER before the command")
	}
	var made []string // the deepest first
	for path := filepath.Join(dir, home.FoldersDir); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
			break
		}
		made = append(made, path)
	}
	remove = func() {
		if len(made) > 0 {
			_ = os.RemoveAll(made[0]) // the indexes of folders that were synced meanwhile
		}
		for _, path := range made {
			_ = os.Remove(path) // whatever the user has put there stays
		}
	}
	return remove, errors.Join(os.MkdirAll(dir, 0o700), os.Chmod(dir, 0o700))
}

// join waits for the reporter's device, and says what it is waiting for. It shows a new code once that leads back.
func (f visitFlags) join(ctx context.Context, e *env, p *peer.Peer, code string) (client.Joined, error) {
	said, again, round := "", "run the same command again later", min(f.Timeout, sourceJoinRound)
	showCodeIf := func(due func() bool) {
		if code != "" && due() {
			e.note("Your code is:  %s", code)
			e.note("Learn it if you want replies: with `harborline source return`, it opens all that you send and receive.")
			code, again = "", "run `harborline source return` later, with the link and your code"
		}
	}
	defer showCodeIf(p.MayHaveUsedLink)
	for deadline := time.Now().Add(f.Timeout); ; {
		roundEnds := time.Now().Add(round)
		showCodeIf(func() bool { return p.AwaitWayBack(ctx, round) })
		joined, cause, err := p.TryReporter(ctx, max(time.Until(roundEnds), time.Millisecond))
		if cause == "" {
			return joined, err
		}
		if len(f.Send) > 0 && time.Now().After(deadline) {
			return joined, client.Errorf(client.CodeTimeout, "nothing was sent: %s", cause).WithHint("%s", again)
		}
		if cause != said {
			said = cause
			e.note("Waiting: %s. You can stop this, and %s.", cause, again)
		}
	}
}
