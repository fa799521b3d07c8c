// Questions to the user, and word of what came of them.

/** @import { Child } from "./dom.js" */
import { fieldsAround, form, h } from "./dom.js";
import { sentence } from "./format.js";
import { button } from "./parts.js";

const TOAST_MS = 5000;

/** Fired on `window` when the page should be read again at once. */
export const CHANGED = "tpay-changed";

/** @type {(text: string, failed?: boolean) => void} */
function toast(text, failed = false) {
  document.querySelector(".toast")?.remove();
  const shown = h(failed ? "div.toast.failed" : "div.toast", { role: "status" }, text);
  document.body.append(shown);
  setTimeout(() => shown.remove(), TOAST_MS);
}

/** Runs something that needs no question, and tells how it went. @param {() => Promise<string>} action */
export async function perform(action) {
  await action().then(toast, (failure) => toast(sentence(failure), true));
  dispatchEvent(new Event(CHANGED));
}

/** @type {(label: string, name: string, value?: string, required?: boolean) => Element} */
export const input = (label, name, value, required = true) =>
  h("label.field", {}, label, h("input", { name, value, required, autocomplete: "off" }));

/** @type {(label: string, name: string, labels: [value: string, label: string][], chosen?: string) => Element} */
export const choice = (label, name, labels, chosen) =>
  h(
    "label.field",
    {},
    label,
    h(
      "select",
      { name },
      labels.map(([value, text]) => h("option", { value, selected: value === chosen }, text)),
    ),
  );

/**
 * Stays open if the action fails, so that the user can send the same request again.
 *
 * @param {{title: string, lead: string, verb: string, fields?: Child, preview?: (field: (name: string) => string) => string}} question
 *   `preview` says what the fields, as they stand, would do
 * @param {(field: (name: string) => string) => Promise<string | void>} action gives the words for its success, if any
 */
export function ask({ title, lead, verb, fields, preview }, action) {
  const dialog = /** @type {HTMLDialogElement} */ (
    h("dialog", { "aria-label": title, onclose: () => dialog.remove() })
  );
  const error = h("p.error", { role: "alert" });
  const effect = h("p.effect", { "aria-live": "polite" });
  const confirm = h("button.button.primary", {}, verb);
  /** @param {(name: string) => string} field */
  const submit = async (field) => {
    confirm.toggleAttribute("disabled", true);
    try {
      const done = await action(field);
      if (done) {
        toast(done);
      }
      dialog.close();
    } catch (failure) {
      error.textContent = sentence(failure);
    }
    confirm.toggleAttribute("disabled", false);
    dispatchEvent(new Event(CHANGED));
  };
  const buttons = h(
    "div.actions",
    {},
    button("Close", () => dialog.close()),
    confirm,
  );
  dialog.append(form("stack", submit, h("h2", {}, title), h("p.quiet", {}, lead), fields, effect, error, buttons));
  dialog.onchange = () => (effect.textContent = preview?.(fieldsAround(effect)) ?? "");
  dialog.dispatchEvent(new Event("change"));
  // A question belongs to the page that asked it.
  addEventListener("hashchange", () => dialog.close(), { once: true });
  document.body.append(dialog);
  dialog.showModal();
}
