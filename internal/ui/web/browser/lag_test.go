//go:build browser

package browser

import (
	"flag"
	"fmt"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

var lag = flag.Duration("lag", 0, "delay each request, answer and event by a random `time` up to this, such as 200ms, to shake out races")

// slowServer stands between a page and its server. It adds the lag, and keeps back the answers that a test holds.
const slowServer = `lag => {
	const pause = () => lag && new Promise(resume => setTimeout(resume, lag * Math.random() ** 2));
	const direct = fetch;
	window.held = new Map();
	window.fetch = async (address, request) => {
		const operation = address.match?.(/^\/api\/(.*)/)?.[1];
		const waiting = held.get(operation);
		if (address.startsWith?.('/proof/')) await pause(); // a request follows its proof at once
		const response = await direct(address, request);
		if (!operation) return response;
		await pause();
		if (waiting && held.has(operation)) await new Promise(resume => waiting.push(resume));
		if (!lag || operation !== 'events' || !response.ok) return response;
		return new Response(response.body.pipeThrough(new TransformStream({transform: async (events, out) => { await pause(); out.enqueue(events) }})));
	};
}`

func (b *tab) installSlowServer() {
	b.t.Helper()
	source := fmt.Sprintf("(%s)(%d)", slowServer, lag.Milliseconds())
	must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: source}))(b.t)
}

// hold keeps back the answers to an operation that is asked for from now on.
func (b *tab) hold(operation string) {
	b.t.Helper()
	b.until(`operation => Boolean(held.set(operation, []))`, operation)
}

// awaitHeld waits until so many answers are kept back.
func (b *tab) awaitHeld(operation string, answers int) {
	b.t.Helper()
	b.until(`(operation, answers) => held.get(operation).length === answers`, operation, answers)
}

// release lets the held answers through, the newest first, gives the page time to take in each, and holds no more.
func (b *tab) release(operation string) {
	b.t.Helper()
	b.until(`async operation => {
		const waiting = held.get(operation);
		held.delete(operation);
		for (const resume of waiting.reverse()) {
			resume();
			for (let i = 0; i < 5; i++) await new Promise(requestAnimationFrame);
		}
		return true;
	}`, operation)
}
