// Package jscall lets Go call JavaScript, and wait for it.
package jscall

import (
	"context"
	"syscall/js"
)

// Call calls an asynchronous function and waits for its result. The function's last argument is an
// AbortSignal that follows ctx, and it must end soon after that.
func Call(ctx context.Context, function js.Value, args ...any) (result js.Value, err error) {
	abort := js.Global().Get("AbortController").New()
	defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
	settled := make(chan struct{})
	kept := js.FuncOf(func(_ js.Value, args []js.Value) any {
		result = args[0]
		close(settled)
		return nil
	})
	defer kept.Release()
	broken := js.FuncOf(func(_ js.Value, args []js.Value) any {
		if err = ctx.Err(); err == nil {
			err = js.Error{Value: args[0]}
		}
		close(settled)
		return nil
	})
	defer broken.Release()
	function.Invoke(append(args, abort.Get("signal"))...).Call("then", kept, broken)
	<-settled
	return result, err
}

// Array copies bytes into a Uint8Array.
func Array(b []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(b))
	js.CopyBytesToJS(array, b)
	return array
}

// Bytes copies a Uint8Array.
func Bytes(array js.Value) []byte {
	b := make([]byte, array.Length())
	js.CopyBytesToGo(b, array)
	return b
}
