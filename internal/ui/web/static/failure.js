// @ts-check

/** An error with the code and the next step that the server gave. */
export class Failure extends Error {
  /** @param {{ code: string, message: string, hint?: string }} failure */
  constructor({ code, message, ...more }) {
    super(message);
    Object.assign(this, { code }, more);
  }
}
