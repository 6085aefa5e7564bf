// @ts-check
// Where a feature puts itself in the app. Its module adds to these lists, and has a line in features.js.

/**
 * Pages, by the word after "#/". A page fills its element, and keeps it current until the signal ends.
 * @type {Map<string, (page: HTMLElement, signal: AbortSignal, ...parts: string[]) => void>}
 */
export const pages = new Map();

/**
 * More tabs for the page of a space or group.
 * @type {{ key: string, label: string, shown: (scope: string) => boolean, view: (el: HTMLElement, signal: AbortSignal, scope: string) => void }[]}
 */
export const scopeTabs = [];

/**
 * The tabs of Settings.
 * @type {{ key: string, label: string, view: (el: HTMLElement, signal: AbortSignal) => void }[]}
 */
export const settingsTabs = [];

/**
 * What is shown above every page. Each fills its element, and keeps it current.
 * @type {((el: HTMLElement) => void)[]}
 */
export const topBanners = [];

/**
 * More kinds of card under To review. pick finds in the store what waits.
 * @type {{ pick: () => any[], card: (item: any) => Node }[]}
 */
export const reviewKinds = [];
