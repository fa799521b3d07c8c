// Questions to the user. Money moves only by a press of the button that names its sum.

/** @import { Child } from "./dom.js" */
import { Problem, beginAttempts } from "./api.js";
import { fieldsAround, form, h } from "./dom.js";
import { sentence } from "./format.js";
import { newId } from "./once.js";
import { button } from "./parts.js";
import { CHANGED, tellFailure, tellSuccess } from "./toasts.js";

/** @typedef {(name: string) => string} Field */

/**
 * @typedef {object} Effect What would be done with money.
 * @property {string} [sum]
 * @property {string} text
 * @property {string} verb for the button
 * @property {() => Promise<string | void>} [check] asks the cluster before it is shown. It may throw, or give a better text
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
  /** @param {Element} pressed */
  const run = async (pressed) => {
    pressed.toggleAttribute("disabled", true);
    beginAttempts(requestId);
    error.textContent = "";
    try {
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

/** @typedef {{shown?: Element, buttons: Element[], submit: () => unknown, edit?: () => unknown}} Controls */

/** @type {(verb: string, run: (pressed: Element) => unknown) => Controls} */
function withoutEffect(verb, run) {
  const confirm = h("button.button.primary", {}, verb);
  return { buttons: [confirm], submit: () => run(confirm) };
}

/**
 * The button that pays doesn't submit the form and is never given the focus, so Enter in a field can't reach it. Nor can
 * the second half of a double click.
 *
 * @type {(effect: Effect | ((field: Field) => Effect), run: (pressed: Element) => unknown, error: Element) => Controls}
 */
function withEffect(effect, run, error) {
  const shown = /** @type {HTMLElement} */ (h("div.effect", { role: "status" }));
  const review = h("button.button.primary", {}, "Review");
  const confirm = /** @type {HTMLButtonElement} */ (
    button(
      "",
      (event) => /** @type {MouseEvent} */ (event).detail < 2 && confirm.form?.reportValidity() && run(confirm),
      "primary",
    )
  );
  const current = () => (typeof effect === "function" ? effect(fieldsAround(shown)) : effect);
  let agreed = "";
  /** @param {Effect} [next] */
  const show = (next, text = next?.text) => {
    agreed = next ? JSON.stringify(next) : "";
    shown.replaceChildren(...(next ? [h("strong", {}, next.sum), h("p", {}, text)] : []));
    confirm.textContent = next?.verb ?? "";
    confirm.toggleAttribute("hidden", !next);
    review.toggleAttribute("hidden", Boolean(next));
  };
  const submit = async () => {
    try {
      const next = current();
      const text = next.check && (await next.check());
      // The fields may have changed meanwhile.
      if (JSON.stringify(current()) === JSON.stringify(next)) {
        show(next, text || next.text);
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
  return { shown, buttons: [review, confirm], submit, edit };
}
