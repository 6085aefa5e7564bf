// @ts-check
// The page on which a PDF or a scan is redacted: its pages, with the boxes that were drawn on them or found by a search.
import { call, ref } from './api.js';
import { banner, fill, h, link, named } from './dom.js';
import { newName } from './files.js';
import { pdfPages } from './pdf.js';
import { pages } from './registry.js';
import { button, dialog, field, input, onSubmit, primary, toast } from './ui.js';
import { baseName, count, docHref, explain, folderOf, list } from './words.js';

/**
 * @typedef {{ page: number, left: number, top: number, width: number, height: number }} Box Pages count from 1, and the rest are shares of one.
 * @typedef {{ box: Box, text?: string }} Mark
 * @typedef {{ scope: string, resource: string, path: string, version: string }} Doc
 * @typedef {{ marks: Mark[], missing: string[], unread: number[] }} Found
 */

export const hasPages = (/** @type {string} */ path) => /\.(pdf|tiff?|png|jpe?g|gif|webp)$/i.test(path);
export const blackoutHref = (/** @type {{ scope: string, resource: string }} */ { scope, resource }) => `#/blackout/${scope}/${resource}`;

/** A drag that is shorter than this share of the page, either way, is taken for a slip. */
const leastSide = 0.003;

/** @type {(el: HTMLElement, box: Box) => HTMLElement} */
function placed(el, box) {
  for (const side of /** @type {const} */ (['left', 'top', 'width', 'height'])) el.style[side] = `${100 * box[side]}%`;
  return el;
}

/** The boxes of one document, and the pages that have been drawn so far. */
class Marks {
  /** @type {Mark[]} */
  all = [];
  /** @type {Map<number, HTMLElement>} */
  layers = new Map();
  summary = h('p', { role: 'status' });
  /** On a touch screen a finger either scrolls or draws. */
  root = h('.blackout');

  /** @param {Mark[]} marks */
  add(marks) {
    this.all.push(...marks.filter((mark) => !this.all.some((known) => JSON.stringify(known.box) === JSON.stringify(mark.box))));
    this.show();
  }

  show() {
    const marked = [...new Set(this.all.map((mark) => mark.box.page))].sort((a, b) => a - b);
    fill(this.summary, marked.length > 0
      ? `${count(this.all.length, 'place')} to black out, on ${marked.length > 1 ? 'pages' : 'page'} ${list(marked.map(String))}. Choose a box to take it away.`
      : 'Drag over whatever must go, or search for a name.');
    for (const [page, layer] of this.layers) {
      fill(layer, this.all.filter((mark) => mark.box.page === page).map((mark) => placed(button('', () => {
        this.all = this.all.filter((other) => other !== mark);
        this.show();
      }, { style: '.box', 'aria-label': `Take away the box on page ${page}${mark.text ? ` over ${mark.text}` : ''}` }), mark.box)));
    }
  }

  /** Returns what lies over the picture of a page. @param {number} page */
  layer(page) {
    const el = h('.boxes');
    const at = (/** @type {PointerEvent} */ event) => {
      const frame = el.getBoundingClientRect();
      return [(event.clientX - frame.left) / frame.width, (event.clientY - frame.top) / frame.height].map((share) => Math.min(Math.max(share, 0), 1));
    };
    el.onpointerdown = (/** @type {PointerEvent} */ down) => {
      if (down.target !== el || down.button !== 0) return;
      const [[x, y], outline] = [at(down), el.appendChild(h('.box'))];
      const upTo = (/** @type {number[]} */ [toX, toY]) => ({ page, left: Math.min(x, toX), top: Math.min(y, toY), width: Math.abs(x - toX), height: Math.abs(y - toY) });
      el.setPointerCapture(down.pointerId);
      el.onpointermove = (/** @type {PointerEvent} */ move) => placed(outline, upTo(at(move)));
      el.onpointerup = el.onpointercancel = (/** @type {PointerEvent} */ up) => {
        const box = upTo(at(up));
        el.onpointermove = el.onpointerup = el.onpointercancel = null;
        this.add(up.type === 'pointerup' && Math.min(box.width, box.height) >= leastSide ? [{ box }] : []);
      };
    };
    this.layers.set(page, el);
    this.show();
    return el;
  }
}

/** @type {(doc: Doc, marks: Marks, signal: AbortSignal) => HTMLElement} */
function nameSearch(doc, marks, signal) {
  const [outcome, words] = [h('', { role: 'alert' }), input('name', { 'aria-label': 'A name to black out', placeholder: 'A name to black out' })];
  const form = h('form.actions', { autocomplete: 'off' }, h('.field', words), h('button', 'Find and mark'));
  onSubmit(form, outcome, async (/** @type {{ name: string }} */ { name }) => {
    fill(outcome, h('p.muted', 'Searching every page. A scan takes a second or two for each…'));
    /** @type {Found} */
    const found = await call('pages/find', { doc: ref(doc), version: doc.version, names: [name] }, signal);
    marks.add(found.marks);
    words.value = '';
    fill(outcome,
      found.marks.length > 0
        ? banner('note', ['Marked ', count(found.marks.length, 'place'), ': ', [...new Set(found.marks.map((mark) => mark.text))].map((text, i) => [i > 0 && ', ', named(text)]),
          '. A search misses handwriting and other forms of a name, so read the pages too.'])
        : banner('warn', [named(name), ' was found nowhere. Try a part of it, or draw the boxes.']),
      found.unread.length > 0 && banner('warn', `The pictures on ${found.unread.length > 1 ? 'pages' : 'page'} ${list(found.unread.map(String))} were not searched, which takes Tesseract. Draw the boxes there yourself.`));
  });
  return h('', form, outcome);
}

/**
 * Asks for the copy's name, makes it and opens it.
 * @type {(doc: Doc, boxes: Box[]) => Promise<void>}
 */
export async function makeRedactedCopy(doc, boxes) {
  const made = await dialog({
    title: 'Make a redacted copy',
    action: 'Make the copy',
    body: [
      h('p', `The copy is a new PDF of pictures of the pages${boxes.length > 0 ? `, with ${count(boxes.length, 'place')} blacked out` : ''}. It has no hidden words, metadata or attachments. The original stays as it is.`),
      field('Name', input('as', { required: false, placeholder: 'Redacted copy.pdf' })),
    ],
    submit: ({ as }, cancelled) => call('pages/redact', { doc: ref(doc), version: doc.version, boxes, as: as && folderOf(doc.path) + newName(as, '.pdf'), wait: 'local' }, cancelled),
  });
  if (!made) return;
  location.hash = docHref({ scope: doc.scope, resource: made.resource });
  toast('This is the redacted copy. Read it before you publish it.');
}

pages.set('blackout', async (page, signal, scope, resource) => {
  page.classList.add('wide');
  try {
    /** @type {Doc} */
    const doc = await call('document', { scope, resource }, signal);
    const [marks, sheets] = [new Marks(), h('')];
    const byTouch = button('Draw with a finger', () => {
      byTouch.ariaPressed = String(marks.root.classList.toggle('drawing'));
    }, { style: '.by-touch', 'aria-pressed': 'false' });
    fill(marks.root, nameSearch(doc, marks, signal), marks.summary, sheets);
    fill(page, h('header.heading', h('h1', 'Redact ', named(baseName(doc.path))), h('.actions', link(docHref(doc), 'Cancel', '.button'), byTouch,
      primary('Make a redacted copy', () => makeRedactedCopy(doc, marks.all.map((mark) => mark.box))))), marks.root);
    marks.show();
    pdfPages(sheets, signal, { ...ref(doc), version: doc.version }, 0, (number) => marks.layer(number));
  } catch (error) {
    fill(page, banner('bad', explain(error)));
  }
});
