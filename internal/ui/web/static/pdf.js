// @ts-check
// Shows a PDF or a scan as pictures that the isolated parser drew. The file itself never reaches the browser.
import { call } from './api.js';
import { banner, fill, h } from './dom.js';
import { button } from './ui.js';
import { explain } from './words.js';

/** @typedef {{ jpeg: string | null, text: string }} Page */

export const isPDF = (/** @type {string} */ path) => /\.pdf$/i.test(path);

/**
 * @param {Page} page
 * @param {string} label
 * @param {AbortSignal} signal
 * @param {Node} [over]
 */
function figure({ jpeg, text }, label, signal, over) {
  const src = jpeg && URL.createObjectURL(new Blob([Uint8Array.from(atob(jpeg), (c) => c.charCodeAt(0))], { type: 'image/jpeg' }));
  if (src) signal.addEventListener('abort', () => URL.revokeObjectURL(src));
  return h('figure', src ? h('.sheet', h('img', { src, alt: label }), over) : banner('warn', 'This page could not be drawn.'), h('figcaption', text.trim()
    ? h('details', h('summary.muted', `${label}: its words`), h('.prose.plain-text', { dir: 'auto' }, text))
    : h('span.muted', label)));
}

/**
 * Draws the first pages, and more as the reader nears their end.
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {object} source Names the file.
 * @param {number} start The page to begin at, counted from zero.
 * @param {(page: number) => Node} [over] Gives what lies over a page, counted from 1.
 */
export function pdfPages(el, signal, source, start = 0, over) {
  const [unshown, pages, end] = [h(''), h('.pdf'), h('', { role: 'status' })];
  const nearEnd = new IntersectionObserver((seen) => seen.some((entry) => entry.isIntersecting) && more(), { root: el.closest('dialog') ?? document.querySelector('main'), rootMargin: '400%' });
  signal.addEventListener('abort', () => nearEnd.disconnect());
  async function more() {
    const first = start + pages.childElementCount;
    nearEnd.disconnect();
    fill(end, h('p.muted', 'Drawing the pages…'));
    try {
      /** @type {{ total: number, pages: Page[], passed_over: boolean }} */
      const drawn = await call('pdf', { ...source, first }, signal);
      if (drawn.passed_over) fill(unshown, banner('warn', 'This is not the whole file. It also has comments, attachments or a form that are not shown here. Download it to see all of it.'));
      pages.append(...drawn.pages.map((page, i) => figure(page, `Page ${first + i + 1} of ${drawn.total}`, signal, over?.(first + i + 1))));
      await Promise.allSettled([...pages.querySelectorAll('img')].slice(first - start).map((img) => img.decode())); // They have no height until then.
      fill(end);
      if (drawn.pages.length > 0 && start + pages.childElementCount < drawn.total && !signal.aborted) nearEnd.observe(end);
    } catch (error) {
      fill(end, banner('bad', explain(error), button('Try again', more)));
    }
  }
  const rewind = () => {
    nearEnd.disconnect();
    pdfPages(el, signal, source);
  };
  fill(el, start > 0 && banner('note', `This begins at page ${start + 1}, which has the match.`, button('Show from page 1', rewind)), unshown, pages, end);
  more();
}
