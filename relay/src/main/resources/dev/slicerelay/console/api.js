const PASSWORD_KEY = 'slicerelay-password';
const TIMEOUT_MILLIS = 120_000;

export function storePassword(password) {
  sessionStorage.setItem(PASSWORD_KEY, encodeURIComponent(password.trim()));
}

export function clearPassword() {
  sessionStorage.removeItem(PASSWORD_KEY);
}

/** Returns the JSON of an API resource, or throws an Error with the relay's message and the status as its cause. */
export async function fetchResource(name, parameters = {}, timeoutMillis = TIMEOUT_MILLIS) {
  const password = sessionStorage.getItem(PASSWORD_KEY);
  const response = await fetch(`api/${name}?${new URLSearchParams(parameters)}`, {
    headers: password ? { Authorization: `Bearer ${password}` } : {},
    signal: AbortSignal.timeout(timeoutMillis),
  });
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response.json();
}
