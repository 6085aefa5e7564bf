// Has Yjs play seeded histories: node histories.mjs COUNT > histories.jsonl
import { readFileSync } from 'node:fs';

const bundle = readFileSync(new URL('../../../ui/web/static/libraries.js', import.meta.url));
Object.assign(globalThis, { CSSStyleSheet: class {}, document: { adoptedStyleSheets: [], documentElement: { style: {} } } }); // for the editor in the same bundle
const { Y } = await import('data:text/javascript;base64,' + bundle.toString('base64'));

let state = 1;
const below = (n) => (state = (state * 48271) % 2147483647) % n;

for (let i = 0; i < Number(process.argv[2]); i++) {
  const docs = [0, 1, 2].map((n) => Object.assign(new Y.Doc(), { clientID: 3 * below(100) + n }));
  const updates = [];
  docs.forEach((doc) => doc.on('update', (update, origin) => origin || updates.push(update)));
  const edit = (doc) => {
    const text = doc.getText('text');
    const letters = [...text.toString()];
    const from = below(2) ? below(letters.length + 1) : Math.min(1, letters.length);
    const [start, end] = [from, from + below(3)].map((n) => letters.slice(0, n).join('').length);
    const typed = ['', 'a', 'bc', 'é', '🚢d', 'efg'][below(6)];
    doc.transact(() => {
      text.delete(start, end - start);
      text.insert(start, typed);
    });
    return { client: doc.clientID, start, end, typed };
  };
  for (let step = 0; step < 24; step++) {
    if (below(4)) edit(docs[below(3)]);
    else Y.applyUpdate(docs[below(3)], Y.encodeStateAsUpdate(docs[below(3)]), 'colleague');
  }
  // A fourth author edits the first one's whole state, and that edit is not recorded.
  const [whole, last] = [Y.encodeStateAsUpdate(docs[0]), new Y.Doc()];
  Y.applyUpdate(last, whole);
  last.clientID = 2 ** 51;
  const change = edit(last);
  updates.forEach((update) => Y.applyUpdate(last, update));
  const base64 = (bytes) => Buffer.from(bytes).toString('base64');
  console.log(JSON.stringify({ whole: base64(whole), ...change, updates: updates.map(base64), text: last.getText('text').toString() }));
}
