@echo off
rem Runs slicerelay on the Java 25 or later in JAVA_HOME, or else on PATH.
rem SLICERELAY_JAVA_OPTS holds additional JVM options, which override those in conf\.
setlocal
set "INSTALLATION=%~dp0.."
set "JAVA=java"
if defined JAVA_HOME set "JAVA=%JAVA_HOME%\bin\java.exe"
"%JAVA%" -version 2>&1 | findstr /r /c:"version .2[5-9]" /c:"version .[3-9][0-9]" >nul
if errorlevel 1 (
  echo slicerelay: found no Java 25 or later; install a JDK 25 and set JAVA_HOME to its directory 1>&2
  exit /b 2
)
set "PROFILE=command"
if "%~1"=="office" set "PROFILE=office"
if "%~1"=="relay" set "PROFILE=relay"
if "%~1"=="edge" set "PROFILE=relay"
"%JAVA%" "@%INSTALLATION%\conf\common.options" "@%INSTALLATION%\conf\%PROFILE%.options" "-Dslicerelay.launcher=%~f0" %SLICERELAY_JAVA_OPTS% -jar "%INSTALLATION%\lib\slicerelay-cli.jar" %*
exit /b %errorlevel%
