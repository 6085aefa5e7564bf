//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

const story = `# Harbor dredging cost triples

The port authority paid **three times** its own estimate to dredge the north channel, according to invoices obtained by the Courier.

The contract went to the only bidder. Two other firms say they never saw the notice.

> "The schedule left us no choice," the authority's spokesperson said.

## What the invoices show

| Year | Estimate | Paid |
|---|--:|--:|
| First | $1.2m | $2.9m |
| Second | $1.4m | $4.8m |

## Still to check

- [x] Ask the authority for comment
- [ ] Confirm the second invoice with the auditor
`

// newsroom is a space with one host, its owner, and a reporter who may write and invite.
type newsroom struct{ host, editor, reporter *testnet.Peer }

func newNewsroom(t *testing.T) newsroom {
	t.Helper()
	host := testnet.Community(t, 1)[0]
	n := newsroom{host, patientDevice(t, "Editor", host), patientDevice(t, "Reporter", host)}
	must(n.editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier"}))(t)
	admit(t, n.editor, n.reporter, "Courier", client.Write)
	return n
}

// patientDevice is a device that does not take a stall of the machine for typing apart.
func patientDevice(t *testing.T, name string, host *testnet.Peer) *testnet.Peer {
	t.Helper()
	p := testnet.New(t, peer.InitOptions{Name: name}, host)
	p.Config.TypingSlack = testnet.Patience
	p.Start().AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	return p
}

// admit shares a scope between two people who have each other as contacts.
func admit(t *testing.T, from, to *testnet.Peer, scope string, level client.Level) {
	t.Helper()
	must(from.AddContact(t.Context(), to.Self.Name, to.Self.Card))(t)
	must(to.AddContact(t.Context(), from.Self.Name, from.Self.Card))(t)
	from.Share(to, scope, level)
	testnet.Eventually(t, "the name of "+scope, func() error {
		_, err := to.List(t.Context(), scope, client.ListOptions{})
		return err
	})
}

// hire starts a person's device, and has from share a scope with them.
func (n newsroom) hire(t *testing.T, name string, from *testnet.Peer, scope string, level client.Level) *testnet.Peer {
	t.Helper()
	p := patientDevice(t, name, n.host)
	admit(t, from, p, scope, level)
	return p
}

// can waits until the editor's peer gives an answer about a person.
func (n newsroom) can(t *testing.T, who *testnet.Peer, level client.Level, scope string, want bool) {
	t.Helper()
	testnet.Eventually(t, "the answer about "+who.Self.Name, func() error {
		answer, err := n.editor.Can(t.Context(), who.Self.Card, level, scope)
		if err == nil && answer.Allowed != want {
			return client.Errorf(client.CodeInvalid, "%s", answer.Why)
		}
		return err
	})
}
