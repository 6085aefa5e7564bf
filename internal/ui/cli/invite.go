package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/base/endtime"
	"harborline/internal/base/qr"
)

type inviteCmd struct {
	Create   inviteCreateCmd   `cmd:"" default:"withargs" help:"Make a link that admits one person. \"invite SCOPE\" is short for this."`
	List     inviteListCmd     `cmd:"" help:"List the invitations made or accepted on this device."`
	Withdraw inviteWithdrawCmd `cmd:"" help:"Take back an invitation that nobody has used."`
	Keep     inviteKeepCmd     `cmd:"" help:"Let an invitation work again that a restore from a backup has paused."`
}

// linkFlags belong to a command that makes a single-use link.
type linkFlags struct {
	Expires lifetimeArg `placeholder:"TIME" default:"7d" help:"How long it can be accepted, such as 90m, 12h or 30d (default: 7d)."`
	QR      bool        `name:"qr" help:"Also draw it as a QR code."`
	QRFile  string      `name:"qr-file" type:"path" placeholder:"FILE" help:"Also save it as a QR code, in a new PNG file."`
}

// lifetimeArg is a positive duration, which may be in days.
type lifetimeArg client.Duration

func (l *lifetimeArg) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	if number, ok := strings.CutSuffix(string(text), "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || d <= 0 {
		return errors.New(strconv.Quote(string(text)) + " is not a length of time; write one such as 90m, 12h or 7d")
	}
	*l = lifetimeArg(d)
	return nil
}

// show makes an invitation and prints its link alone on stdout, so that it can be piped or saved.
func (f linkFlags) show(e *env, invite func() (client.Invitation, error), explain func(client.Invitation)) (err error) {
	var image *os.File
	if f.QRFile != "" { // first, so that a bad path costs no invitation
		if image, err = os.OpenFile(f.QRFile, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return fileError("create", err)
		}
		defer func() {
			if err = errors.Join(err, image.Close()); err != nil {
				_ = os.Remove(f.QRFile)
			}
		}()
	}
	made, err := invite()
	if err != nil {
		return err
	}
	if image != nil {
		if _, err := image.Write(made.QR); err != nil {
			return fileError("write", err)
		}
	}
	if made.QR = nil; f.QR {
		if err := e.drawQR(cmp.Or(made.PhoneLink, made.Link)); err != nil {
			return err
		}
	}
	return e.result(made, func() {
		e.say("%s", cmp.Or(made.PhoneLink, made.Link))
		explain(made)
	})
}

// drawQR draws on stderr, in black on white whatever the terminal's colours.
func (e *env) drawQR(link string) error {
	lines, err := qr.Lines(link)
	for _, line := range lines {
		if isTerminal(e.Stderr) {
			line = "\x1b[30;107m" + line + "\x1b[0m"
		}
		_, failed := e.Stderr.Write([]byte(line + "\n"))
		err = cmp.Or(err, failed)
	}
	return err
}

type inviteCreateCmd struct {
	Scope     string       `arg:"" complete:"scope"`
	Level     client.Level `enum:"read,comment,write,admin" default:"write" help:"read, comment, write (the default) or admin."`
	CanShare  bool         `help:"Let them pass this access on."`
	NoHistory bool         `help:"Give them each document as it is now, without its earlier versions."`
	Until     dateArg      `placeholder:"DATE" help:"End the access after this day, such as 2030-03-31, or at a time, such as \"2030-03-31 18:00\"."`
	For       string       `placeholder:"NAME" help:"What to call them as a contact. Default: the name that they give."`
	linkFlags
}

func (i inviteCreateCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return i.show(e, func() (client.Invitation, error) {
		return c.Invite(ctx, client.InviteRequest{
			Scope: i.Scope, Level: i.Level, CanShare: i.CanShare, NoHistory: i.NoHistory, Until: i.Until.end, For: i.For, Expires: client.Duration(i.Expires), QR: i.QRFile != "",
		})
	}, func(made client.Invitation) {
		e.note("Whoever first runs `harborline join LINK` before %s gets %s on %s. Send it privately.", timestamp(made.Expires), made.Level, made.Scope)
	})
}

type inviteListCmd struct{}

func (inviteListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	invitations, err := c.Invitations(ctx)
	if err != nil {
		return err
	}
	return list(e, invitations, "No invitations. Make one with `harborline invite SCOPE`.", invitationRow)
}

func invitationRow(i client.Invitation) []string {
	return []string{short(i.ID), string(i.State), cmp.Or(i.Scope, when(i.Member, "members"), "-"), marks(
		when(i.Level != "", string(i.Level)),
		when(i.Name+i.Person != "", cmp.Or(when(i.Received, "from "), "for ")+cmp.Or(i.Name, i.Person)),
		when(i.Paused, "paused"),
		when(i.State == client.InvitationOpen, "until "+timestamp(i.Expires)),
		when(i.State == client.InvitationOpen && !i.Until.IsZero(), "access ends "+endtime.Format(i.Until)),
	)}
}

type inviteWithdrawCmd struct {
	Invitation []string `arg:"" help:"Its ID or its link."`
}

func (w inviteWithdrawCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	text, err := e.pasted(strings.Join(w.Invitation, " "))
	if err != nil {
		return err
	}
	withdrawn, err := c.WithdrawInvitation(ctx, text)
	return changed(err, func() error {
		return e.result(withdrawn, func() { e.say("The invitation to %s admits nobody now.", withdrawn.Scope) })
	})
}

type inviteKeepCmd struct {
	ID string `arg:"" help:"Its ID, from \"invite list\"."`
}

func (k inviteKeepCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	kept, err := c.KeepInvitation(ctx, k.ID)
	if err != nil {
		return err
	}
	return e.result(kept, func() { e.say("The invitation to %s is not paused now.", kept.Scope) })
}

type contactVerifyCmd struct {
	Who  string   `arg:"" complete:"who"`
	Code []string `arg:"" optional:"" help:"The code that they see, to have it compared."`
}

func (v contactVerifyCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	safety, err := c.SafetyCode(ctx, v.Who)
	if err != nil {
		return err
	}
	if len(v.Code) == 0 {
		return e.result(safety, func() {
			e.say("%s", safety.Code)
			e.note("Compare this in person or on a call. If they see another code, the contact is not who you think.")
		})
	}
	digits := func(text string) string {
		return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r < '0' || r > '9' }), "")
	}
	if digits(strings.Join(v.Code, "")) != digits(safety.Code) {
		return client.Errorf(client.CodeInvalid, "the codes differ: this device has %s", safety.Code).
			WithHint("check for a typing mistake; if there is none, %s is someone else, so revoke their access", v.Who)
	}
	return e.result(safety, func() { e.say("The codes match.") })
}
