// Questions to the user. Money moves only by a press of the button that names its sum.

/** @import { Child } from "./dom.js" */
import { Problem, beginAttempts } from "./api.js";
import { fieldsAround, form, h } from "./dom.js";
import { sentence } from "./format.js";
import { newId } from "./once.js";
import { button, notice } from "./parts.js";
import { CHANGED, tellFailure, tellSuccess } from "./toasts.js";

/** @typedef {(name: string) => string} Field */

/**
 * @typedef {object} Effect What would be done with money.
 * @property {string} [sum]
 * @property {string} text
 * @property {string} verb for the button
 * @property {string} [title] for a dialog whose title has the sum
 * @property {[title: string, detail: string][]} [warnings]
 * @property {() => Promise<string | void>} [check] asks the cluster before it is shown. It may throw, or give a better text
 * @property {() => Promise<Partial<Effect> | undefined>} [reread] for one that the request alone doesn't fix. It is asked
 *   when the user agrees, and if it differs, it is shown and nothing is sent. It gives undefined if the request is saved already
 * @property {boolean} [isEstimate] its sum moves with every sale, so a new one is shown only once. A further warning always is
 */

/**
 * @typedef {{title: string, lead: string, fields?: Child} & ({verb: string} | {effect: Effect | ((field: Field) => Effect)})} Question
 *   An effect that depends on the fields is shown in a step of its own, and throws if they can't be read.
 */

/** @type {(label: string, name: string, value?: string, required?: boolean) => Element} */
export const input = (label, name, value, required = true) =>
  h("label.field", {}, label, h("input", { name, value, required, autocomplete: "off" }));

/** Of several, none is chosen for the user. @type {(label: string, name: string, labels: [value: string, label: string][], chosen?: string) => Element} */
export const choice = (label, name, labels, chosen) =>
  h(
    "label.field",
    {},
    label,
    h(
      "select",
      { name, required: true },
      chosen === undefined && labels.length > 1 && h("option", { value: "" }, "Choose…"),
      labels.map(([value, text]) => h("option", { value, selected: value === chosen }, text)),
    ),
  );

/**
 * Stays open if the action fails, so that the user can send the same request again.
 *
 * @param {Question} question
 * @param {(field: Field, isOpen: () => boolean) => Promise<string | void>} action gives the words for its success, if
 *   any. Once the dialog is closed, it mustn't take the user anywhere
 */
export function ask(question, action) {
  const { title, lead, fields } = question;
  const requestId = newId("dialog");
  const dialog = /** @type {HTMLDialogElement} */ (
    h("dialog", { "aria-label": title, onclose: () => dialog.remove() })
  );
  const error = h("p.error", { role: "alert" });
  /** @type {Run} */
  const run = async (pressed, guard) => {
    pressed.toggleAttribute("disabled", true);
    beginAttempts(requestId);
    error.textContent = "";
    try {
      await guard?.();
      const done = await action(fieldsAround(error), () => dialog.open);
      if (done) {
        tellSuccess(done);
      }
      dialog.close();
    } catch (failure) {
      if (failure instanceof Problem && failure.code === "awaiting_approval") {
        tellSuccess(`Sent for approval. ${sentence(failure)}`);
        dialog.close();
      } else {
        showError(error, failure);
        if (!dialog.open) {
          tellFailure(title, failure);
        }
      }
    }
    pressed.toggleAttribute("disabled", false);
    dispatchEvent(new Event(CHANGED));
  };
  const { shown, buttons, submit, edit } =
    "effect" in question ? withEffect(question.effect, run, error) : withoutEffect(question.verb, run);
  const close = button("Close", () => dialog.close());
  const actions = h("div.actions", {}, close, buttons);
  dialog.append(form("stack", submit, h("h2", {}, title), h("p.quiet", {}, lead), fields, shown, error, actions));
  dialog.addEventListener("input", () => edit?.());
  // A question belongs to the page that asked it.
  addEventListener("hashchange", () => dialog.close(), { once: true });
  document.body.append(dialog);
  dialog.showModal();
}

/** For a question that needs the cluster's word first. The user may have moved on by then. @type {<T>(title: string, read: Promise<T>, then: (answer: T) => void) => Promise<void>} */
export async function askOnceRead(title, read, then) {
  const place = location.hash;
  try {
    const answer = await read;
    if (location.hash === place && !document.querySelector("dialog")) {
      then(answer);
    }
  } catch (failure) {
    tellFailure(title, failure);
  }
}

/** In a low window the dialog scrolls, and the error is at its end. @type {(error: Element, failure: unknown) => void} */
function showError(error, failure) {
  error.textContent = sentence(failure);
  error.nextElementSibling?.scrollIntoView({ block: "nearest" });
}

/** @typedef {(pressed: Element, guard?: () => Promise<void>) => unknown} Run The guard comes first, and may throw. */
/** @typedef {{shown?: Child, buttons: Element[], submit: () => unknown, edit?: () => unknown}} Controls */

/** @type {(verb: string, run: Run) => Controls} */
function withoutEffect(verb, run) {
  const confirm = h("button.button.primary", {}, verb);
  return { buttons: [confirm], submit: () => run(confirm) };
}

/** @type {(seen: Effect, now: Effect) => boolean} */
const hasNewWarning = ({ warnings: known = [] }, { warnings = [] }) =>
  warnings.some(([, detail]) => known.every(([, each]) => each !== detail));

/** @type {(seen: Effect, now: Effect) => string} */
function changeOf(seen, now) {
  if (now.sum !== seen.sum) {
    return `${now.sum} ${now.text}`;
  }
  return now.sum && now.text !== seen.text ? `it ${now.text}` : "it is as shown above.";
}

/**
 * The button that pays doesn't submit the form and is never given the focus, so Enter in a field can't reach it. Nor can
 * the second half of a double click.
 *
 * @type {(effect: Effect | ((field: Field) => Effect), run: Run, error: Element) => Controls}
 */
function withEffect(effect, run, error) {
  const shown = /** @type {HTMLElement} */ (h("div.effect", { role: "status" }));
  const warned = h("div.stack");
  const review = h("button.button.primary", {}, "Review");
  const confirm = /** @type {HTMLButtonElement} */ (
    button(
      "",
      (event) =>
        /** @type {MouseEvent} */ (event).detail < 2 && confirm.form?.reportValidity() && run(confirm, requireAsStated),
      "primary",
    )
  );
  const current = () => (typeof effect === "function" ? effect(fieldsAround(shown)) : effect);
  let agreed = "";
  /** @type {Effect | undefined} What the user sees. */
  let stated;
  let wasRestated = false;
  /** @param {Effect} [next] */
  const state = (next) => {
    stated = next;
    warned.replaceChildren(...(next?.warnings ?? []).map(([title, detail]) => notice("warn", title, detail)));
    shown.replaceChildren(...(next ? [h("strong", {}, next.sum), h("p", {}, next.text)] : []));
    confirm.textContent = next?.verb ?? "";
    confirm.toggleAttribute("hidden", !next);
    review.toggleAttribute("hidden", Boolean(next));
  };
  /** @type {(next?: Effect, text?: string | void) => void} */
  const show = (next, text) => {
    agreed = next ? JSON.stringify(next) : "";
    state(next && { ...next, text: text || next.text });
  };
  async function requireAsStated() {
    const seen = stated;
    if (!seen?.reread) {
      return;
    }
    const now = { ...seen, ...(await seen.reread()) };
    if (stated !== seen || !shown.isConnected) {
      throw new Error("the dialog was changed or closed before anything was sent");
    }
    if (seen.isEstimate && wasRestated ? hasNewWarning(seen, now) : JSON.stringify(now) !== JSON.stringify(seen)) {
      wasRestated = true;
      state(now);
      if (now.title) {
        confirm.form?.querySelector("h2")?.replaceChildren(now.title);
      }
      throw new Error(`nothing was sent, since by now ${changeOf(seen, now)} Agree again if you mean that`);
    }
  }
  const submit = async () => {
    try {
      const next = current();
      const text = next.check && (await next.check());
      // The fields may have changed meanwhile.
      if (JSON.stringify(current()) === JSON.stringify(next)) {
        show(next, text);
        error.textContent = "";
        shown.tabIndex = -1;
        shown.focus();
        confirm.scrollIntoView({ block: "nearest" });
      }
    } catch (failure) {
      show();
      showError(error, failure);
    }
  };
  const edit = () => {
    try {
      if (JSON.stringify(current()) !== agreed) {
        show();
      }
    } catch {
      show();
    }
  };
  show(typeof effect === "function" ? undefined : effect);
  return { shown: [warned, shown], buttons: [review, confirm], submit, edit };
}
