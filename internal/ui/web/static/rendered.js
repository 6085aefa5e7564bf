// @ts-check
// Finds the same words in a story's source and in its preview.
import { locate, locateAll } from './found.js';

/** The most characters of a selection that are looked for. */
const maxSought = 4000;

/**
 * Marks some words in a preview, and scrolls to them.
 * @param {HTMLElement} el
 * @param {string} words
 */
export function showHit(el, words) {
  const at = locate(el.textContent ?? '', words);
  if (!at) return;
  const [range, nodes] = [new Range(), document.createTreeWalker(el, NodeFilter.SHOW_TEXT)];
  for (let start = 0, node; start < at.to && (node = nodes.nextNode()); start += node.nodeValue?.length ?? 0) {
    const end = start + (node.nodeValue?.length ?? 0);
    if (start <= at.from && at.from < end) range.setStart(node, at.from - start);
    if (at.to <= end) range.setEnd(node, at.to - start);
  }
  globalThis.CSS.highlights?.set('hit', new Highlight(range));
  range.startContainer.parentElement?.scrollIntoView({ block: 'center' });
}

/**
 * Gives the editor the words that are selected in a preview, or no selection if it is not sure which they are.
 * @param {HTMLElement} el
 * @param {import('./libraries.js').EditorView} view
 * @param {AbortSignal} signal
 */
export function followSelection(el, view, signal) {
  document.addEventListener('selectionchange', () => {
    const selection = getSelection();
    if (!selection?.rangeCount || !el.contains(selection.anchorNode)) return;
    const [chosen, before] = [selection.getRangeAt(0), new Range()];
    before.setStart(el, 0);
    before.setEnd(chosen.startContainer, chosen.startOffset);
    const words = String(chosen).length > maxSought ? '' : String(chosen);
    const start = String(before).length + words.length - words.trimStart().length;
    const [shown, written] = [locateAll(el.textContent ?? '', words), locateAll(view.state.doc.toString(), words)];
    const at = shown.length === written.length ? written[shown.findIndex(({ from }) => from === start)] : undefined;
    view.dispatch({ selection: at ? { anchor: at.from, head: at.to } : { anchor: view.state.selection.main.head } });
  }, { signal });
}
