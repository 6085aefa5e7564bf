package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestASourceIsToldWhatIsWrongWithTheProxy(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 1, 1)
	link, file := ask[client.Invitation](people[0], "source", "invite").Link, savedOnWindows(t, "a tip")
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			_, _ = conn.Write([]byte{5, 2, 1, 1}) // it wants a password, and this one is wrong
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	wantCause := func(cause string) {
		t.Helper()
		eventually(t, func() error { // A try may end before its first dial.
			o := emptyHome(t, "source").try("source", "join", link, "--proxy", "socks5://me:wrong@"+proxy.Addr().String(), "--send", file, "--timeout", "2s")
			if o.code == 0 || !strings.Contains(o.stderr, cause) {
				return fmt.Errorf("it does not say %q: %v", cause, o)
			}
			return nil
		})
	}
	wantCause("refuses the user name and password")
	must(t, proxy.Close())
	wantCause("the proxy, which does not answer")
}
