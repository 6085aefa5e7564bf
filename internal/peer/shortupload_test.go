package peer_test

import (
	"io"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnUploadThatIsShorterThanAnnouncedMakesNoVersion(t *testing.T) {
	testnet.Virtual(t, testAnUploadThatIsShorterThanAnnouncedMakesNoVersion)
}

func testAnUploadThatIsShorterThanAnnouncedMakesNoVersion(t *testing.T) {
	ana := testnet.Device(t, "Ana")
	newSpace(t, ana, "paper")
	ana.Write("paper:film", "whole", client.Local)
	for _, content := range []io.Reader{strings.NewReader("half"), io.MultiReader(strings.NewReader("half"))} {
		_, err := ana.Put(t.Context(), testnet.Doc("paper:film"), content, client.WriteOptions{Wait: client.Local, Size: 8})
		wantCode(t, err, client.CodeInvalid)
	}
	ana.AwaitText("paper:film", "whole")
}
