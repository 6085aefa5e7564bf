// @ts-check
// A document's comments, in a panel beside its text.
import { call, ref } from './api.js';
import { changeDialog } from './confirmation.js';
import { withConsent } from './consent.js';
import { avatar, banner, fill, h, icon, named } from './dom.js';
import { settled } from './files.js';
import { noteFocus } from './focus.js';
import { mentions } from './mention.js';
import { Passages } from './passages.js';
import { aboutAccess, fromStore, isMe, listen, live, may, scopeOf, store, update } from './store.js';
import { button, checkbox, dialog, field, onSubmit, toast } from './ui.js';
import { newComment, unfinished, unfinishedAt } from './unfinished.js';
import { count, explain, stateChip, subject, when } from './words.js';

/**
 * @typedef {{ comment: string, author: string, author_name?: string, written: string, text: string, state: string, redacted_by?: string }} Comment
 * @typedef {{ status: 'open' | 'outdated' | 'accepted' | 'declined', original: string, replacement: string }} Suggestion
 * @typedef {Comment & { replies: Comment[], passage?: import('./passages.js').Passage, detached?: boolean, unsought?: boolean, was?: string, resolved?: boolean, suggestion?: Suggestion, guest?: string, guest_left?: boolean }} Thread
 * @typedef {import('./unfinished.js').Unfinished} Unfinished
 * @typedef {{ kind: string, scope?: string, resource?: string }} PeerEvent
 */

const quietFor = 1500; // after a change to the text, before the peer is asked where the passages are now

/** @type {(box: HTMLTextAreaElement, more?: object) => HTMLTextAreaElement} */
const sendingOnCtrlEnter = (box, more) => Object.assign(box, more, {
  onkeydown: (/** @type {KeyboardEvent} */ e) => void (e.key === 'Enter' && (e.ctrlKey || e.metaKey) && box.form?.requestSubmit()),
});

const suggestionWords = {
  open: 'Suggestion',
  outdated: 'This suggestion no longer fits the text, and cannot be accepted.',
  accepted: 'This suggestion was accepted.',
  declined: 'This suggestion was declined.',
};

/** @param {Suggestion} suggestion */
const wording = ({ status, original, replacement }) => h('.suggestion', h('small', suggestionWords[status]),
  original && h('del', { dir: 'auto' }, original), replacement && h('ins', { dir: 'auto' }, replacement));

/** @param {Thread} t */
function whyDetached({ unsought, was }) {
  if (unsought) return 'Its passage cannot be placed, since the file is now too long, is not plain text, or is not on this device.';
  return was ? 'Its passage is no longer in the text.' : 'Its passage cannot be found, since the version that it was in is gone or cannot be read here.';
}

export class CommentPanel {
  el = h('aside.comments', { 'aria-label': 'Comments', hidden: true });
  /** Opens and closes it. */
  toggle = button('Comments', () => this.#show(this.el.hidden), { style: '.comments-toggle', 'aria-expanded': 'false' });
  /** Floats over the page while some text is selected. */
  offer = button([icon('comment'), 'Comment on this'], () => this.#begin(), { style: '.primary.offer', hidden: true });
  passages = new Passages({
    opened: (thread) => this.#focus(thread),
    selected: () => (this.offer.hidden = !this.#writable || !this.passages.hasSelection),
    comment: () => this.offer.hidden || this.offer.click(),
  });
  #at;
  #reload;
  /** @type {{ threads: Thread[], locked?: number } | null} */
  #loaded = null;
  #ended = false;
  #showResolved = false;
  #current = '';
  /** @type {Map<string, HTMLElement>} The forms for replies outlive redraws, with any that is being sent. */
  #replies = new Map();

  /**
   * @param {AbortSignal} signal
   * @param {{ scope: string, resource: string }} at
   * @param {string} wanted a thread to show at once, or empty
   */
  constructor(signal, at, wanted) {
    this.#at = ref(at);
    this.#reload = live({
      signal,
      gap: 200,
      when: (/** @type {PeerEvent} */ e) => aboutAccess(e) || (e.kind === 'comment' && e.resource === at.resource) || (e.kind === 'erased' && e.scope === at.scope)
        || (e.kind === 'state' && e.scope === at.scope && this.#all.some((c) => c.state === 'local' || c.state === 'pending')),
      load: () => call('comments', this.#at),
      failed: (/** @type {Error} */ error) => fill(this.el, this.#heading(), banner('bad', explain(error))),
      draw: (/** @type {{ threads: Thread[] }} */ loaded) => {
        if (!this.#loaded && loaded.threads.some((t) => !t.resolved) && matchMedia('(min-width: 1000px)').matches) this.#show(true);
        const first = !this.#loaded;
        if (first && this.#unfinished.length > 0) this.#show(true);
        this.#loaded = loaded;
        if (first) this.#showResolved = loaded.threads.some((t) => t.comment === wanted && t.resolved);
        if (first && wanted) this.#focus(wanted);
        else this.#draw();
        this.passages.show(new Map(loaded.threads.flatMap((t) => (t.passage && !t.resolved ? [[t.comment, t.passage]] : []))));
      },
    });
    fromStore(signal, () => this.#setDown.map((begun) => begun.words).join(), () => this.#draw());
    let timer = 0;
    listen(signal, (/** @type {PeerEvent} */ e) => {
      if (e.kind !== 'in_sync' && (e.resource !== at.resource || this.#all.length === 0)) return;
      clearTimeout(timer);
      timer = setTimeout(this.#reload, quietFor);
    });
  }

  get #all() {
    return this.#loaded?.threads.flatMap((t) => [t, ...t.replies]) ?? [];
  }

  get #writable() {
    return may('comment', this.#at.scope) && !this.#ended && !this.#onGuestCopy;
  }

  /** Whether an admin is looking at a guest's copy, and not at the team's document. */
  get #onGuestCopy() {
    return Boolean(scopeOf(this.#at.scope)?.original);
  }

  get #unfinished() {
    return unfinished().filter(({ place }) => place.resource === this.#at.resource);
  }

  /** The new comments whose dialogs were closed. */
  get #setDown() {
    return this.#unfinished.filter(({ place, text }) => !place.thread && !text.isConnected);
  }

  /** @param {string} thread */
  #halfWritten(thread) {
    return Boolean(unfinishedAt({ ...this.#at, thread }).words);
  }

  /** A deleted document's comments can only be read. */
  set ended(/** @type {boolean} */ ended) {
    if (ended === this.#ended) return;
    this.#ended = ended;
    this.#draw();
  }

  /** @param {boolean} open */
  #show(open) {
    this.el.hidden = !open;
    this.toggle.ariaExpanded = String(open);
  }

  /** @param {string} thread */
  #focus(thread) {
    this.#current = thread;
    this.#show(true);
    this.#draw();
    this.el.querySelector('.current')?.scrollIntoView({ block: 'nearest' });
  }

  #heading() {
    return h('.toolbar', h('h2', 'Comments'), h('.actions',
      this.#writable && button('Add', () => this.#begin(), { drawing: 'plus', 'aria-label': 'Add a comment' }),
      button('Close', () => (this.#show(false), this.toggle.focus()), { style: '.plain' })));
  }

  #draw() {
    if (!this.#loaded) return;
    const { threads, locked } = this.#loaded;
    const [open, resolved] = [threads.filter((t) => !t.resolved), threads.filter((t) => t.resolved)];
    // Nothing that a colleague does takes away a reply that is being written.
    const inSight = threads.filter((t) => !t.resolved || this.#halfWritten(t.comment));
    const stranded = this.#unfinished.flatMap(({ place }) => place.thread ?? []).filter((thread) => !threads.some((t) => t.comment === thread));
    this.toggle.ariaLabel = open.length ? `Comments, ${open.length} open` : 'Comments';
    fill(this.toggle, icon('comment'), h('span.roomy', 'Comments'), open.length > 0 && h('strong', String(open.length)));
    const refocus = this.el.contains(document.activeElement) && noteFocus(); // a form loses it as soon as its new thread is made
    const flip = () => ((this.#showResolved = !this.#showResolved), this.#draw());
    fill(this.el, this.#heading(),
      locked && banner('note', 'Some comments are still locked. They open as soon as a colleague is online.'),
      this.#setDown.map((begun) => this.#reminder(begun)),
      inSight.map((t) => this.#thread(t)),
      stranded.map((comment) => h('section.thread', h('small', 'The thread that you were answering has been erased.'), this.#replyForm({ comment }))),
      inSight.length === 0 && h('p.muted', 'No open comments.', this.#writable && ' Select some words to comment on them.'),
      this.#onGuestCopy
        ? h('p.muted', 'Answer the guest’s comments on the team’s document.')
        : !may('comment', this.#at.scope) && h('p.muted', 'You can only read here. An admin can let you comment.'),
      resolved.length > 0 && button(`${this.#showResolved ? 'Hide' : 'Show'} ${count(resolved.length, 'resolved thread')}`, flip, { style: '.link', 'data-key': 'resolved' }),
      this.#showResolved && resolved.filter((t) => !inSight.includes(t)).map((t) => this.#thread(t)));
    if (refocus) refocus(this.el);
  }

  /** @param {Unfinished} begun */
  #reminder(begun) {
    return h('section.thread', h('small', 'You have not sent this comment.', (begun.quote || begun.lostQuote) && ' Select its passage again before you continue.'), h('p', { dir: 'auto' }, begun.words),
      h('.actions', this.#writable && button('Continue', () => this.#begin(begun)), button('Discard', () => begun.discard())));
  }

  /** @param {Thread} t */
  #thread(t) {
    const goTo = () => (this.#focus(t.comment), this.passages.goTo(t.comment));
    const resolve = () => call('comments/resolve', { doc: this.#at, thread: t.comment, reopen: Boolean(t.resolved) }).then(this.#reload);
    return h('section.thread' + (t.comment === this.#current ? '.current' : ''),
      t.guest && (t.guest_left
        ? banner('note', ['With ', named(t.guest), ', whose share has ended. Only admins see this thread.'])
        : banner('warn', ['With the guest ', named(t.guest), ', who sees every reply here. Of the team, only admins do.'])),
      t.passage && button(h('span', named(t.passage.quote)), goTo, { style: '.quotation', title: 'Show it in the text', 'data-key': 'passage' + t.comment }),
      t.detached && h('small', whyDetached(t)),
      t.suggestion ? wording(t.suggestion) : t.was && h('small.was', 'It read: ', named(t.was)),
      [t, ...t.replies].map((c) => this.#comment(c, c === t && t.replies.length > 0)),
      t.resolved && this.#halfWritten(t.comment) && h('small', 'This thread has been resolved. Your reply opens it again.'),
      ((this.#writable && !t.resolved) || this.#halfWritten(t.comment)) && this.#replyForm(t),
      this.#writable && (this.#decisions(t) ?? button([icon('check'), t.resolved ? 'Reopen' : 'Resolve'], resolve, { style: '.link', 'data-key': 'resolve' + t.comment })));
  }

  /**
   * The buttons of a suggestion that nobody has decided on.
   * @param {Thread} t
   */
  #decisions({ suggestion, comment: thread, author }) {
    if (suggestion?.status !== 'open' && suggestion?.status !== 'outdated') return undefined;
    const decide = (/** @type {boolean} */ accept) => async () => {
      await settled(this.#at);
      await withConsent((consent) => call('comments/decide', { doc: this.#at, thread, accept, ...consent })).finally(this.#reload);
    };
    const writer = may('write', this.#at.scope);
    return h('.actions',
      writer && suggestion.status === 'open' && button('Accept', decide(true), { style: '.primary', 'data-key': 'accept' + thread }),
      (writer || isMe(author)) && button(isMe(author) ? 'Take it back' : 'Decline', decide(false), { 'data-key': 'decline' + thread }));
  }

  /**
   * @param {Comment} c
   * @param {boolean} hasReplies
   */
  #comment(c, hasReplies) {
    const name = subject({ [c.author]: c.author_name }, c.author);
    const erase = () => changeDialog({
      title: hasReplies ? 'Erase this comment and its replies?' : 'Erase this comment?',
      body: h('p', 'It is destroyed on every colleague’s device and on the hosts. This cannot be undone.'),
      action: 'Erase',
      danger: true,
      submit: () => call('comments/erase', { doc: this.#at, comment: c.comment }).then((erased) => ({ erased })), // it has a `pending` of its own
    });
    return h('.comment',
      h('header', avatar(c.author_name || name, c.author), h('span.what', h('strong', named(name)), h('small', when(c.written), c.redacted_by && [', redacted by ', named(c.redacted_by)])),
        may(isMe(c.author) ? 'write' : 'admin', this.#at.scope) && button('Erase', erase, { style: '.link', 'aria-label': 'Erase comment', 'data-key': 'erase' + c.comment })),
      c.text && h('p', { dir: 'auto' }, c.text),
      c.state === 'local' && stateChip('local', { scope: this.#at.scope, written: c.written }));
  }

  /** @param {object} request */
  async #send(request) {
    const made = await withConsent((consent) => call('comments/add', { doc: this.#at, ...request, ...consent }));
    if (made?.unmatched) toast(['Nobody here can be mentioned as ', named(`@${made.unmatched[0]}`), '.']);
    return made;
  }

  /** @param {Pick<Thread, 'comment' | 'guest'>} t */
  #replyForm({ comment: thread, guest }) {
    if (!this.#replies.has(thread)) {
      const problem = h('', { role: 'alert' });
      const reply = unfinishedAt({ ...this.#at, thread });
      const box = sendingOnCtrlEnter(reply.text, { rows: 1, placeholder: 'Reply…', ariaLabel: 'Reply' });
      const form = h('form.reply', box, h('button', 'Send'), !guest && mentions(box, this.#at.scope), problem);
      onSubmit(form, problem, async (/** @type {{ text: string }} */ { text }) => {
        if (await this.#send({ thread, text })) reply.sent(text);
        this.#reload();
      });
      this.#replies.set(thread, form);
    }
    return this.#replies.get(thread);
  }

  /** @param {Unfinished} [continued] Without it, only what was begun on the same words is taken up again. */
  async #begin(continued) {
    const passage = this.passages.selection;
    let onPassage = Boolean(passage);
    const quotation = passage && h('.quotation', h('span', named(passage.quote)));
    const begun = continued ?? this.#setDown.find((one) => !one.lostQuote && one.quote === (passage?.quote ?? '')) ?? newComment(this.#at);
    const [comment, words, suggests] = [sendingOnCtrlEnter(begun.text, { rows: 4 }), sendingOnCtrlEnter(begun.wording), begun.suggests];
    const suggested = field('Your wording', words, 'A writer accepts or declines it. Leave it empty to suggest deleting the passage.');
    const suggest = (/** @type {{ target: { checked: boolean } }} */ { target: { checked } }) => {
      suggested.hidden = words.disabled = comment.required = !checked;
    };
    suggest({ target: { checked: suggests } });
    if (!suggests) words.value = passage?.quote ?? '';
    if (passage || !suggests) begun.quote = passage?.quote ?? '';
    const readers = scopeOf(this.#at.scope)?.for_guest ? 'The team’s admins see it.'
      : store.source_spaces.includes(scopeOf(this.#at.scope)?.space) ? 'The source’s page does not show comments, though their device gets them. To answer the source, write under Conversation.' : 'Everyone who can read the document sees it.';
    const made = await dialog({
      title: passage ? 'Comment on this passage' : 'Comment on the whole document',
      action: 'Comment',
      body: [quotation, field('Your comment', comment, `${readers} It is never published. Type @ to mention someone.`), mentions(comment, this.#at.scope), passage && [checkbox('Suggest other words', { checked: suggests, onchange: suggest }), suggested]],
      opened: ({ closed }) => quotation && fromStore(closed, () => begun.quote, () => begun.quote || fill(quotation, h('span.muted', 'These words are no longer in the text.'))),
      cancelled: () => begun.discard(),
      submit: async ({ text, replacement }) => {
        await settled(this.#at);
        // Colleagues may have typed meanwhile, and the selection has followed that.
        const now = onPassage ? this.passages.selection : undefined;
        if (replacement !== undefined && now?.quote !== passage?.quote) throw new Error('The words that you selected have just been changed, so your wording no longer fits. Copy it, and select them again');
        if (onPassage && !now) {
          onPassage = false; // the same words elsewhere are another passage
          throw new Error('The words that you selected have just been changed. Press Comment again to comment on the whole document');
        }
        const sent = await this.#send({ text, passage: now, replacement });
        if (!sent) return false;
        begun.sent(text);
        if (replacement !== undefined || !begun.suggests) begun.unquote();
        return sent;
      },
    });
    update({}); // so that whatever was left in it shows
    if (!made) return;
    this.passages.unselect();
    this.#focus(made.thread);
  }
}
