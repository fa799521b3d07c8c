import { Problem, forgetKey, hasKey, signIn } from "./api.js";
import { form, h } from "./dom.js";
import { sentence } from "./format.js";

const KEY_IN_LINK = "#key=";

/** @param {unknown} failure */
function explain(failure) {
  const status = failure instanceof Problem ? failure.status : 0;
  if (status !== 401 && status !== 403) {
    return sentence(failure);
  }
  forgetKey();
  if (/revoked|expired|suspended/.test(String(failure))) {
    return sentence(failure);
  }
  return status === 401
    ? "This cluster doesn't know that key."
    : "A checkout, export or metrics key can't open the console. Use a support, read-only, finance or admin key.";
}

/** `tpay up` prints a link with the key in its fragment, which browsers never send. */
function takeKeyFromLink() {
  if (!location.hash.startsWith(KEY_IN_LINK)) {
    return undefined;
  }
  const key = location.hash.slice(KEY_IN_LINK.length);
  history.replaceState(null, "", "#/");
  return key;
}

/** Settles once there is a session. @returns {Promise<void>} */
export function requireSession() {
  return new Promise((signedIn) => {
    const error = h("p.error", { role: "alert" });
    const key = h("input", { name: "key", type: "password", required: true, autofocus: true, autocomplete: "off" });
    const page = h(
      "main.sign-in",
      {},
      h("div.brand", {}, h("img", { src: "/console/icon.svg", alt: "" }), "Tessaly Pay"),
      form(
        "stack",
        (field) => attempt(field("key")),
        h("h1", {}, "Sign in to the console"),
        h("label.field", {}, "API key", key),
        error,
        h("button.button.primary", {}, "Continue"),
        h("p.quiet", {}, "A read-only key is enough to look around. The key is kept in this tab until you close it."),
      ),
    );
    /** @param {string} [presented] */
    const attempt = (presented) =>
      signIn(presented).then(signedIn, (failure) => {
        error.textContent = explain(failure);
        document.body.replaceChildren(page);
      });
    const linked = takeKeyFromLink();
    addEventListener("hashchange", () => location.hash.startsWith(KEY_IN_LINK) && location.reload());
    if (linked !== undefined || hasKey()) {
      attempt(linked);
    } else {
      document.body.replaceChildren(page);
    }
  });
}
