"""Drives LibreOffice Writer with a profile in the given directory. It reads one command on each line, and answers each.

new PATH | open PATH | save WORDS (adds them first) | as PATH | close
"""
import os
import subprocess
import sys
import time

import uno
from com.sun.star.beans import PropertyValue
from com.sun.star.connection import NoConnectException
from com.sun.star.lang import DisposedException

url = uno.systemPathToFileUrl
address = f"pipe,name=harborline{os.getpid()};urp;"
office = subprocess.Popen(
    ["soffice", "--headless", "--norestore", f"-env:UserInstallation={url(sys.argv[1])}", f"--accept={address}"],
    stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
local = uno.getComponentContext()
resolver = local.ServiceManager.createInstanceWithContext("com.sun.star.bridge.UnoUrlResolver", local)
while True:
    try:
        context = resolver.resolve(f"uno:{address}StarOffice.ComponentContext")
        break
    except NoConnectException:
        if office.poll() is not None:
            sys.exit("LibreOffice did not start")
        time.sleep(0.1)
desktop = context.ServiceManager.createInstanceWithContext("com.sun.star.frame.Desktop", context)
hidden = (PropertyValue(Name="Hidden", Value=True),)

try:
    for line in sys.stdin:
        command, _, argument = line.strip().partition(" ")
        if command in ("new", "open"):
            document = desktop.loadComponentFromURL(url(argument) if command == "open" else "private:factory/swriter", "_blank", 0, hidden)
        if command in ("new", "as"):
            document.storeAsURL(url(argument), ())
        elif command == "save":
            document.Text.insertString(document.Text.End, " " + argument, False)
            document.store()
        elif command == "close":
            document.close(True)
        print("done", flush=True)
finally:
    try:
        desktop.terminate()
    except DisposedException:
        pass
    office.wait()
