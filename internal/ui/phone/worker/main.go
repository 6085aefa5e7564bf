//go:build js

// Command worker is the peer of the phone app. It runs in a Web Worker, where peer.js gives it files, sockets and a sandbox.
package main

import (
	"context"
	"syscall/js"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/internal/ui/launcher"
)

// firstBudget is how much a phone stores until its user says otherwise.
const firstBudget = 200e6

func main() {
	config := peer.Config{Home: "/home", Listen: peer.Off, Network: wire.NoSockets{}, OnDemand: true}
	app := launcher.OpenOnPhone(context.Background(), config, client.Settings{Budget: firstBudget, PhoneApp: js.Global().Get("origin").String()})
	_ = app.Start(context.Background()) // the first page says why not
	js.Global().Call("answerWith", js.FuncOf(func(_ js.Value, args []js.Value) any {
		go answer(app, args[0], args[1])
		return nil
	}))
	select {}
}
