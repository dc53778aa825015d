"""`token revoke` fails for an operator who may write livetier.toml, but does not own it.

Promise: SE-7 (the rotation steps work).
Trigger: the operator owns the directory. livetier.toml belongs to root, with the operator's group and mode 0660.
Expected: the token is revoked. --control gives the file to the operator. Run it as root. Needs `setpriv`.
"""

from operator_support import *

OPERATOR_ID = 65534


def find_violations(deployment: Deployment) -> list[str]:
    deployment.run_init()
    token_id = json.loads(deployment.run_command("token", "create", "--json", *CONFIG_ARGUMENTS).stdout)["id"]
    for path in [deployment.directory, *deployment.directory.rglob("*")]:
        os.chown(path, OPERATOR_ID, OPERATOR_ID)
    os.chown(deployment.config_path, OPERATOR_ID if IS_CONTROL else 0, OPERATOR_ID)
    deployment.config_path.chmod(0o660)
    command = [f"--reuid={OPERATOR_ID}", f"--regid={OPERATOR_ID}", "--clear-groups", BINARY, "token"]
    deployment.run_command(*command, "list", *CONFIG_ARGUMENTS, binary="setpriv")
    result = deployment.run_command(*command, "revoke", token_id, *CONFIG_ARGUMENTS, binary="setpriv", is_checked=False)
    return [f"token revoke exited with {result.returncode}: {result.stderr.strip()}"] * (result.returncode != 0)


run_case(find_violations)
